# A copy of a driving robot's log said "no record" of what came after it

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model attacking the fix for copies.

**How it showed.** With the mark copied first, `log at` and a window's export exited with 0 for a later time, when the
robot drove.

**Cause.** Only a mark that was ahead showed that the robot had written on.

**Fix.** If a folder's newest segment is a copy with no clean exit, the time after its candidates is unknown.

**Test.** `CopiedLog.OneThatTookTheMarkFirstKeepsItsCandidatesAndKnowsNothingLater`.

**Cost.** The same holds for the copy of a robot that really was killed.
