# One failed write could stop a robot for good

Area: bases. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**How it showed.** A base answered `left_at()` with its deadline plus an hour, as the header allows, and got no
command for that hour.

**Cause.** The loop took the answer for a real time. One from before the send also made every later command seem slow.

**Fix.** The answer is held between the send and the present. A link's least delay is remembered for a minute at most,
and never learnt from such an answer.

**Test.** `MotorLoopTest.ACommandThatNeverLeftCostsOneStopWhateverTimeTheBaseGives`,
`ATimeOfLeavingFromBeforeTheSendIsNotTakenForAQuickLink`.

**Cost.** None.
