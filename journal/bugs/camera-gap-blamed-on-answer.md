# `log at` blamed the answer for a gap in the camera, or a slow card

Area: logs. Status: fixed.

**Found by** a model testing the logs. Stops for a 0.75 s gap in the frames read "the next answer was late or lost". So did stops for syncs of 300 ms (slow-card-blamed-on-answer).

**Cause.** Both faults were too brief for a `Hindrance`, and the reader took the lack of one for a late answer.

**Fix.** The pilot writes a `Lapse` whenever a lease runs out, with what it was waiting for. The record rides with the next sync. The guess is gone, so of an older log the reader says that the log does not say why.

**Test.** `At.NamesWhatTheRobotWaitedForAsALeaseRanOut`.
