# Steering by waypoints that come late

Area: models. Status: current.

## The problem

A plan's steps count from its frame's capture, and with a 350 ms model the first 370 ms have passed when it starts. What
the robot did meanwhile came from earlier plans, or from its brake. So a translation must work whichever part of it drives.

## Options

The figures are the worst distance from the path in metres, over 96 loops of tests/relay/waypoints_test.cpp: models of 20
to 400 ms, both expiries, and a plan every 60 ms to 1 s. In brackets is the worst distance after 6 m.

Pure pursuit aims at the point that is some time ahead on the path, from a robot that is played forward. The second
setting is how much of the turning in the first 0.4 s that played robot is credited with.

| ahead | credit | line at 20° | circle | sidestep | path behind |
| --- | --- | --- | --- | --- | --- |
| 0.8 s | all | 0.93 (0.93) | 0.49 | 0.21 (0.21) | 0.96 (0.96) |
| 0.8 s | none | 0.14 (0.12) | 0.19 | 0.13 (0.11) | 0.38 (0.14) |
| 1 s | all | 0.69 (0.69) | 0.21 | 0.10 (0.05) | 0.77 (0.76) |
| 1 s | 0.3 | 0.07 (0.01) | 0.16 | 0.09 (0.01) | 0.47 (0.01) |
| 1 s | none | 0.06 (0.02) | 0.15 | 0.08 (0.06) | 0.38 (0.01) |
| 1.25 s | all | 0.13 (0.06) | 0.24 | 0.11 (0.03) | 0.65 (0.16) |
| 1.25 s | none | 0.06 (0.01) | 0.20 | 0.10 (0.01) | 0.38 (0.01) |
| 2 s | all | 0.14 (0.03) | 0.39 | 0.14 (0.03) | 0.56 (0.04) |
| 2 s | none | 0.10 (0.02) | 0.38 | 0.14 (0.02) | 0.38 (0.02) |

Full credit fails with a plan a second: the turn onto the path is skipped, the turn that straightens out is driven, and
the robot drifts away. Aiming under a second ahead weaves.

Not built: predicting the robot's pose from the plans that it was sent. That needs state that a failover loses, and a guess
at which plans it took. Translating on the robot would know the pose, but puts geometry beside the guard.

## Choice

1.2 s ahead, with no credit for [what has passed](bugs/waypoints-weave-on-a-line.md). It keeps no state, so a standby relay
can make a plan of the same answer.
