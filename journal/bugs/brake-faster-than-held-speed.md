# The brake after a lost command could speed a timeout base up

Area: bases. Status: fixed.

**Found by** a model reading the guard.

**How it showed.** With `max_accel = 9` and `brake = 4`, a lost command adds 0.18 m/s and the brake takes off 0.08. The
base still holds the command before, so a stop began by speeding it up by 0.1 m/s.

**Cause.** The base may hold either command. If they are more than one step of the brake apart, no command suits both.

**Fix.** For a base that only knows a timeout, each rate of rising is capped at the rate of braking. The log and the
robot's description of its config show the capped rate. Falling silent instead would have let the base drive through a
stop until its timeout, and refusing the config would have stopped robots that run today.

**Test.** `MotorLoopTest.TheBrakeAfterALostRiseIsNoFasterThanWhatATimeoutBaseHolds`,
`ConfigTest.ABaseThatOnlyKnowsATimeoutSpeedsUpNoFasterThanItBrakes`, and a setting of the property test.

**Cost.** Such a robot speeds up more gently than its config allows. The defaults are not affected.
