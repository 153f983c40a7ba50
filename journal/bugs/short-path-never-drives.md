# With a 350 ms model, a waypoint path of 15 cm never drives

Area: models. Status: fixed.

**Found by** a model testing waypoints.

**How it showed.** The path leads 15 cm ahead in 0.3 s, and stays there. The robot drove 0 m in 10 s.

**Cause.** A plan's steps count from its frame's capture, so the moving ones have passed when it arrives.

**Fix.** The relay slows such a path. Doing that always would take a robot that was already moving up to 15 cm past the spot, and we had
thought that the relay could not tell the two apart. It can: each heartbeat and frame says how far the robot has advanced. So the path
is slowed to the robot's own mean speed since the request, to last a second at most. With no two reports 100 ms apart, it is left alone.

The first fix left a gap. It slowed only a path whose last leg was over, while the steering takes a path's last 2 cm for "stay". With
waypoints 25 cm apart, a robot that was 27 cm from its goal never moved. A path now counts as over once under 2 cm of it are left.
The same rule stopped a robot up to 3.3 cm short on a slowed path, whose first 0.4 s had passed undriven. On such a path, "stay" is now judged by what the robot has left.

A model that answers within 100 ms has calls that span no two such reports. At 80 ms, a robot did not reach a goal 10 cm behind it, as under 0.4.0.
The relay now keeps an earlier report, from before the request, and takes the speed since that one. A speed in each frame would also do, but needs a new field on the radio.

**Test.** `Translate.AStandingRobotIsMovedByAShortPathOfAnyLength`, `Translate.APathThatIsOverWhenItArrivesDrivesNoMoreThanIsLeftOfIt`, and `tests/real/models/test_fit.py`.

**Cost.** None in metres: the fake model gives velocities. A robot that speeds up after its last report goes a little further than was reckoned.
That did not show with half of the uplink lost: paths that stop dead from 1 m/s were passed by 11 cm at most, as with no loss, and as through a relay of 0.4.0.
