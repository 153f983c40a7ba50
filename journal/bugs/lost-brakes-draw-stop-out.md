# Each lost command of a brake cost the stop a tick

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** A base with a timeout of 100 ms lost four commands of a stop from 0.8 m/s. Nothing was paused, and it
rested after 320 ms.

**Cause.** The first fix of one-lost-brake-makes-the-rest-late.md put the step after any loss off to the next tick. That
put the stop back on the beat, a tick behind, so the next loss cost another. A stop that stays 19.1 ms behind pays once.

**Fix.** That step is sent in its own tick again, sooner by the link's time. Only a stall puts it off.

**Test.** `MotorLoopTest.AStopEndsInTimeWhicheverOfItsCommandsAreLost` tries all 1,024 patterns on four links. The
random histories of `Promises` now lose commands of a stop too.

**Cost.** A lost command that is stuck in a slow link and leaves just after the next tick began is followed sooner, by
the link's time, as on an instant link. A stall of over 0.9 ms just after a loss still costs a tick, and a later loss
another (lost-command-spends-time-p3-lacks.md).
