# Speeds were those of the commands

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts, and by one using the live page.

**How it showed.** Wheels that did 65% of their commands were shown at full speed. A held robot that rolled on was shown at rest,
and as obeying (`rolling-robot-shown-at-rest`).

**Cause.** Robots reported only commanded distance.

**Fix.** They also report odometry's, which status shows where there is some. Turns still go by commands, or a blocked robot would
hold the pool. A robot that rolls on does not obey a hold.

**Test.** `test_metres_are_those_of_odometry`, `Held.ARobotThatRollsOnDoesNotObey`, and
`test_a_held_robot_that_rolls_is_shown_at_its_odometrys_speed`.
