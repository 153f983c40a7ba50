# Noisy waypoints stop a steered robot on a path that it could follow

Area: models. Status: open.

**Found by** a model testing recent fixes.

**How it showed.** With 2 cm of noise on 8 waypoints at 0.3 m/s, 4 of 12 robots reached a near goal. Before [the fix for noisy curves](slow-noisy-curve-is-left.md), 10 did. On a straight line, 4 of 18 stood, where none had.

**Cause.** Noise leads the robot astray until it counts as lost, and no path that stops frees it any more.

**Fix.** A path that says `done` is now taken, and 8 of 12 arrive. The table of that fix has the other attempts. The old bug was worse, since the robot strayed by 3 m. [The fix for slower curves](slower-noisy-curve-is-left.md) stops more such robots, and has the figures.

**Test.** `tests/known-bugs/suites/noise-stops-steered-robot.py`, which is expected to fail.
