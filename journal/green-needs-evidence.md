# Green needs evidence

Area: status. Status: current.

## The problem

With half of a model's answers late, robots drove at a tenth of their speed while some verdicts were green. A relay sampled each robot's
counters and guessed at a crawl, with 17 constants, a dozen flags and six thresholds of their own. It took 15 to 30 s, and started anew at
each failover, which robots with late plans often make. It could not tell a robot that waited for its turn from one whose turn brought nothing.

The robot knows that on every tick. So `robot::Timesheet` puts each tick in one bucket, and the rule runs there too. It then needs
no sampling, and moves with the robot.

## What separates a crawl from a short pool

Each tick of 24 simulated fleets was recorded, and rules were tried on those records. The model takes 350 ms, at expiry 500. The share is of the
robot's turn, without the first second before a turn's or a task's first plan.

| fleet | share with a plan | m/s in its turn |
| --- | --- | --- |
| an ample pool | 0.98 | 0.96 |
| a slow board, on an ample pool; on a short one | 0.80; 0.77 | 0.75; 0.48 |
| the default short pool; one server for seven robots | 0.78; 0.77 | 0.56; 0.46 |
| 7, 6, 5 and 4 frames a second | 0.78, 0.71, 0.64, 0.48 | 0.69, 0.41, 0.20, 0.07 |
| a camera that is 70 ms late | 0.69 | 0.33 |

The speed falls off a cliff at 4 / (4 + 1.5) = 0.73, where the brake takes away what the ramp adds. The first guess was a threshold of 80%. That would have called
every sound short pool creeping, since the scheduler leaves gaps on purpose. The margin is only from 0.77 to 0.71, and one robot's share over 5 s varies by more.

| rule | time with a false warning: 200 robots on 100 servers; 40 on 6 | robots found: late camera; 6 frames a second |
| --- | --- | --- |
| a mean that fades in 5 s, on at 0.60 and off at 0.75 | 9%; 100% | 27%; 0% |
| in 10 s, at 0.68 and 0.76 | 28%; 100% | 95%; 83% |
| ticks behind a share of 0.72, on at 40 | 28%; 100% | 92%; 84% |
| the same, on at 80 | 0%; 0% | 86%; 39% |
| behind 0.70, on at 50 | 3%; 100% | 61%; 14% |
| behind 0.74, on at 75. Chosen | 0%; 0% | 99%; 97% |

The last gave no false warning in any of the sound fleets, on one seed each. Summing the shortfall also makes a bad crawl show in 3 s, while a mild
one has time to prove itself. Those trials ended a finding at 0 ticks behind. It ends at 15, so that recovery takes under 5 s.

A real robot whose camera fell to 7.5 frames a second had plans for 59% of its turn, and drove at 0.08 of 0.5 m/s. It was still green after 9 s. Such a robot stops
between plans, so a stop now counts as two ticks more. That halved the time to find the late camera, from 25 s to 11. But it also gave 200 robots on 100 servers a false warning for 60% of the
time, since a relay lets robots stop on a short pool. So stops count only for a robot that has not lately waited a second for its turn.

## Outages

Counted in full, one outage would put every robot 75 ticks behind. On a short pool a robot makes up 0.04 a tick, and only in its turns, so the warning would outlast
the outage by many minutes. So only the first second of a gap counts. That alone would let the first lucky plan after a long gap turn the verdict green. So a robot that
was told of a failure also needs 1.5 s of driving, which is less than one turn.

## What is left

- On a short pool a mild crawl shows slowly, since only turns count: 14% of late cameras within two minutes. One robot is enough for the warning.
- The share of 0.74 suits the default ramps. A robot with a low top speed loses less at that share, and is still named. The words give the measured share.
- A robot of 0.4.0 gives only its share of all the time wanted. If that is low, the verdict says that it is not known whether it creeps.

No metres changed: the rule only watches.
