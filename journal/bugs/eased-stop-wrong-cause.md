# `log at` blamed stops on what came later

Area: logs. Status: fixed.

**Found by** a model testing the logs, and a model working a shift as a new user.

**How it showed.** A button pressed during an eased stop was named as its cause. A finished route's stop was blamed on
the next order's wait, 240 times in 385. A brake that did not reach rest got no cause at all.

**Cause.** The finder kept the last brake and the next hindrance, whenever they came, and forgot both unless the robot
came to rest.

**Fix.** `Lease` judges one plan by its own last leased tick. Only a brake or freeze before that ended it. If it ran
out, a later hindrance explains that only if it is of a kind that is found out late, and before any new
instruction. A moment in a brake is told of that brake.

**Test.** `At.AgreesWithTheMotorsOnWhyEachLeaseEnded`, over a random history;
`At.BlamesNothingThatBeganAfterTheLeaseHadEnded`, `At.DoesNotBlameTheNextOrdersWait` and
`Lease.ThatRunsOutJustBeforeTheLastTaskIsDoneEndsForThat`.

**Cost.** Nothing measurable.
