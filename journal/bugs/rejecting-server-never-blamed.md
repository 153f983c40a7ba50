# One server that rejected every frame took the fleet down

Area: blame. Status: fixed.

**Found by** a model testing the model adapters, and a model testing the operator's tools.

**Showed.** One of four servers began to answer with status 400. It drew 85% of the calls, the fleet kept 12% of its
pace, and status called all four well.

**Cause.** A rejection never counted against a server, and one that fails at once is always idle, so it was always the
first choice.

**Fix.** A server whose last answer was wrong is the last choice, and the robot's next frames avoid it. The rejection
counts against it once another server has answered that robot. See [the rules of blame](../blame.md).

**Test.** `Faults/BadServer.CostsNoMoreThanItsDeath/rejects`, `Blame.AServerThatRejectsWhatOthersAnswerIsCalledWrong`,
and the search's `bad-server`.

**Cost.** None measured.
