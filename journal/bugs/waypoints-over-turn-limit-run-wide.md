# A waypoint path that needed more than `max_turn_rate` was not slowed

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** On a circle of 1.5 m at 0.5 m/s, a robot with `max_turn_rate = 0.2` ran 0.81 m
wide.

**Cause.** The relay clipped the turn rate that it had worked out, and kept the speed.

**Fix.** The steering is worked out with no limit on the turn rate, and is then slowed as a plan of
velocities is. The robot logs that. Such a plan is never dropped, since the turn rate is the relay's
choice. Judging only the path's own curvature was weighed, but leaves a robot at its limit no turn
rate to correct its heading with.

**Test.** `Waypoints.ARobotThatTurnsSlowlyFollowsACurveAtALowerPace`, which holds that robot to the
usual 19 cm, and `Translate.AnArcOfWaypointsIsSlowedToTheTurnRateAndDroppedIfTooTight`.

**Cost.** The steering never asks for over 1.67 rad/s. So at the default 1.5, a plan is slowed by
11% at most, and only while its aim lies over 64° aside.
