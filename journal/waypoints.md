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

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Following a path

The robot keeps the path's pace, and steers for the point that lies 1.2 s ahead on the path, so it rounds corners. Where waypoints lie closer together than
their noise, the pace is taken over up to 1.2 s. That needs seven waypoints or more.

| a path that | the robot |
| --- | --- |
| leads behind the robot | turns on the spot, [if it can](../docs/plans.md#which-bases-suit). It never reverses |
| needs a faster turn than `max_turn_rate` | drives the same curve more slowly, whatever `output.tolerance` is |
| moves under 2 cm in those 1.2 s, or in all if it is shorter | stays |
| begins with a wait of 0.5 s or more, within its own noise | stays |
| is so short that it is over before its answer arrives, or stops within a second beside or behind the robot | still drives to the end. The relay slows the path to the robot's reported pace, to last up to a second |
| stops dead | passes the end, by 11 cm from 1 m/s. The robot brakes only as the path does |

| path, at 0.5 m/s | furthest from it, as a rule | at worst |
| --- | --- | --- |
| a line at 20° | 4 cm | 8 cm |
| a circle of radius 1.5 m | 4 cm | 19 cm |
| a sidestep of 0.5 m in 1.5 m | 4 cm | 12 cm |
| a line almost straight behind | 11 cm | 40 cm |

These are from `tests/relay/waypoints_test.cpp`: ideal wheels, the default rates, and models of 20 to 400 ms. The worst
are slow models whose robots brake between plans, or get one a second. A model that must reverse, or follow more
closely, should give velocities.

### Steered bases

With `min_turn_radius_m`, no command needs a tighter turn, even while the robot starts or brakes. Nor do a keeper's speeds
between two commands, except where one command is forward and the next backward: the speed then passes zero while the turn goes on, at about 0.01 rad/s for 2 m.

- The robot cuts a turn rate that is too high for its speed.
- The relay drops a plan whose turn rate would be cut by over a quarter and by over 0.1 rad/s, such as a turn on the spot. An `output.tolerance`
  below 0.25 lowers both bounds in proportion, and a higher one raises neither.

| waypoints that | a steered robot |
| --- | --- |
| bend too tightly by those bounds, on average over their first 2.4 s and by more than their noise | stands, since the relay drops the plan. Status gives the radius |
| pass that test, but lead ever further beyond the robot's tightest turn | stands once that angle has grown by 0.5 rad, until the path comes back or the task changes. With 3 m for a circle of 1.5 m, it strays under 35 cm at the default expiry. A plan within reach still drives. The count starts anew at a change of relay, and waits for 16 plans within reach after the robot has driven round. Odd answers can [break that bound](../docs/known-issues.md#wrong-motion-and-restraints-that-fail) |
| lead beside or behind the robot | drives round, so it needs room for that circle |
| stop less than `min_turn_radius_m` away | drives only while that brings it nearer. If the end is then over 10 cm away and the model does not say `done`, status says that the robot cannot reach it |
