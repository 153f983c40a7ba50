# A steered robot drove off a waypoint path that was too tight for it

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** With `min_turn_radius_m = 3`, a robot left a circle of 1.5 m by 2.75 m, and
status saw nothing wrong.

**Cause.** The test of the radius was given steps with no turn rate.

**Fix.** The path's mean pace and turn rate, from the chords of its two halves, now meet the test
that velocities do. Over so long a span, a small kink or noise does not drop a plan.

**Test.** `Waypoints.ASteeredRobotDrivesACurveOnlyIfItCan`.

**A second cause.** Each plan was judged alone. On paths of 0.4 m, noise made some plans gentle enough to pass, and at a low
pace the tolerance passed them all. The robot still strayed by over a metre.

**Second fix.** The relay follows the angle by which each path leads beyond the robot's tightest turn, and drops plans once that has
grown by 0.5 rad. A mean of the bends was not built: with 1 cm of noise, it would need about 180 plans to be sure.

**Test.** `Waypoints.ASteeredRobotStopsOnATightCurveWhosePlansPassOneByOne`, `Waypoints.ASteeredRobotStillTurnsOntoALineAtAnyAngle`,
and `test_a_steered_base_stops_on_a_tight_curve_that_noise_hides_and_status_says_why`.

**Cost.** A long curve that is too tight by less than the tolerance now stops the robot too. A robot that has driven round swings
across its path, which at first stopped it for good. So the count waits until 16 paths have been within its reach.
