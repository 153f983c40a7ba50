# A steered robot drove off a waypoint path that was too tight for it

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** With `min_turn_radius_m = 3`, a robot left a circle of 1.5 m by 2.75 m, and
status saw nothing wrong.

**Cause.** The test of the radius was given steps with no turn rate.

**Fix.** The path's mean pace and turn rate, from the chords of its two halves, now meet the test
that velocities do. Over so long a span, a small kink or noise does not drop a plan.

**Test.** `Waypoints.ASteeredRobotDrivesACurveOnlyIfItCan`.

**What remains.** Each plan is judged alone. With paths of only 0.4 m and 3.5 mm of noise, some
plans of that circle are gentle enough to pass, and the robot still strayed by over a metre. Paths
of 1 m were all dropped.
