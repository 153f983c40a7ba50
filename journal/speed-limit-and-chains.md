# A speed limit at run time, and tasks that chain

Area: orders. Status: current.

## The problem

Nothing could slow a robot in an aisle where people walk. A plan over `max_speed` is refused whole, and
clamping in `send()` makes the log wrong. And each new instruction ended the lease, so a robot braked
at every waypoint.

## How a limit reaches the wheels

| option | why not |
| --- | --- |
| Clamp the running schedule on the tick thread | Those commands are not in the log, which breaks P5. |
| Log a slower schedule, and then start it | It waits for the disk. |
| Send the limit with the control thread's orders | It waits for that thread. |
| Tell the model | It waits for the model, and trusts it. |

So the tick thread reads the limit as it reads the stop button, and takes the one way out that the log
already permits: the full brake. The price is that a robot often comes to rest before its next plan.

Eight robots at 1 m/s were limited to 0.3 m/s six times, with a 350 ms model and the first release's
pacing. The figures are from `motors.csv`.

| | cases | first braking command | under the limit | next plan: median, longest | came to rest |
| --- | --- | --- | --- | --- | --- |
| simulated, expiry 500 | 46 | the next tick | 9th tick | 40, 160 ms | 0 |
| simulated, expiry 1,500 | 48 | the next tick | 9th tick | 300, 580 ms | 30 |
| real processes, expiry 1,500 | 48 | the next tick | 9th tick | 240, 500 ms | 22 |

## Keeping to the path

Scaling both speeds keeps each arc's radius, but not its place: a robot at a quarter of the speed
would reach a corner's step after a quarter of the distance. So a slowed step also lasts longer.

The first idea was to stretch the plan from its capture. That is wrong just after the limit falls,
when the robot has covered the start of the path at full speed: it would drive on past the place where
the plan stops. Stretching only from the first tick cuts corners instead, on every plan. The robot
therefore stretches from the time since which it has been within the limit, and logs that time.

## Chains

The guard needs one number, how many earlier instructions still count. P1 and P2 already shut out an
earlier waypoint's plans soon enough. The queue lives outside the guard. A task is finished by its id,
since the model and the robot's software may both say that it is done, and must not skip the next.

Twenty simulated robots drove legs of 3 m for 120 s, on a pool with slots to spare. A leg ends 0.5 m
short, so ten take 25 s at top speed in a straight line. The figures are the time for ten legs and the
jolts a metre, under the first release's pacing, which drops a chained instruction's work in flight.

| expiry | `bend_deg` | single tasks | chained |
| --- | --- | --- | --- |
| 500 | 30 | 31.5 s, 1.05 | 30.5 s, 1.05 |
| 500 | 90 | 33.2 s, 1.17 | 33.1 s, 1.09 |
| 1,500 | 30 | 31.4 s, 0.40 | 27.5 s, 0.01 |
| 1,500 | 90 | 33.6 s, 0.40 | 31.8 s, 0.01 |

Sharp bends gain less: the robot drives straight on for as long as the new instruction's first plan
takes, and then has further to come back.

The outside check found that the audit left out a stop which came before a chained trip's first plan.

## The model

A second Spin model, of the tick thread alone, has 0.2 million states. The first has 5.7 million, and
each new choice would have multiplied them.

## A limit that keeps moving

A schedule could start only under a limit at least as high as the one that it was made under. A limit that
fell on every tick therefore refused every plan, even one far below it, and the robot stood. Now such a
schedule starts if all of its lease is within the limit.

A limit that binds is harder. Any fall cuts a plan that was slowed to exactly the limit, and the robot brakes
until its next plan, so jitter of 1% cost 30%. The guard cannot trim a command, since it was logged ahead. So
once a limit has fallen three times in a second, plans keep below its lowest by as much as it spreads in a
lease's time, and by a fifth at most. A rise by a quarter ends that at once.

The share driven of what the plans and the limit allow, in `tests/robot/software_test.cpp`:

| the limit | expiry 500 | expiry 1,500 |
| --- | --- | --- |
| falls, above the plans | 1 | 1 |
| falls by 0.05 m/s each second, and binds | 0.99 | 0.95 |
| jitters by 1%, and binds | 0.99 | 0.97 |
