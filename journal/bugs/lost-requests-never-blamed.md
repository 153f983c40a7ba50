# A server whose requests were lost was never blamed

Area: status. Status: fixed.

**Found by** a model testing real links.

**Showed.** The way to one of four servers dropped each request, and passed its offers. The fleet made 2.9 to 4.6 m/s of
8 beside idle servers.

**Cause.** Only answers were judged. The next offer showed the slots free again, so that server drew more work than a
sound one. A call that was recalled was not judged either, however late it was.

**Fix.** A call with no answer 100 ms past its budget is judged at the next offer. If the server is not running it, it
counts as a wrong answer, and in the metrics as a failed call. A recall excuses only a call that ended in time.

**Test.** `Faults/BadServer.CostsNoMoreThanItsDeath/loses_requests`, `PoolTest.ARecallExcusesOnlyACallThatEndedInTime`
and `Blame.CallsThatDieWithTheirServerAreCountedAsUnanswered`.

**Cost.** None measured.
