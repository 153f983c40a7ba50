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

## The share of time was the wrong measure

The rule above is replaced. A model that had not written it tried it on 70 new fleets, and it held only at the ramps that it was tuned on.
So `robot::Pace` now measures the speed that a robot keeps, from its commands. The rule is the same sum, of the shortfall from 0.4 of that speed.

| fleet | share with a plan | m/s in its turn | time with a warning: by share; by speed |
| --- | --- | --- | --- |
| `max_accel` 0.4 and a slow board; ample pool | 0.86 | 0.13 | 29%; 100% |
| the same; 20 robots on 20 servers | 0.83 | 0.10 | 0%; 100% |
| `max_accel` 4; 20 on 20 | 0.62 | 0.69 | 100%; 0% |
| `max_accel` 4; 100 on 50 | 0.63 | 0.68 | 100%; 37% |
| a late camera and an eased stop; ample | 0.56 | 0.66 | 100%; 0% as creeping, and 9% after late plans |
| `max_speed` 0.3; ample | 0.91 | 0.26 | 21%; 0% |
| a slow board; 100 on 50 | 0.78 | 0.52 | 100%; 0% |
| `brake` 10 and a slow board; ample | 0.86 | 0.48 | 0%; 21% |
| keeper, timeout and stamped bases, on three pools; 400 on 200; five of `scenarios/far` | 0.76 to 0.94 | 0.50 to 0.93 | 0%; 0% |

The thresholds were chosen on one set of seeds, and the last figure of each row is from another. On `scenarios/radio` both rules warn throughout, and rightly: the robots that
the new one names drive at 0.06 m/s or less. On a short pool it finds 47% of late cameras, where the share found 16%.

| on at; most that a tick is worth | time with a false warning, 400 on 200 | late cameras found, ample |
| --- | --- | --- |
| 30 ticks behind 0.4; 0.55 | 95% | 93% |
| 40 behind 0.45; 0.6 | 100% | 97% |
| 30 behind 0.35; 0.5 | 30% | 89% |
| 40 behind 0.4; 1 | 0% | 60%, since a second of luck ends it |
| 45 behind 0.4; 1, and 0.55 while it creeps. Chosen | 0% | 92% |

A threshold worked out from the config's ramps was not built: it would miss eased stops, slow plans and speed limits. The rule for stops and its exception for short pools are gone.

## Outages

Counted in full, one outage would make every robot creep. On a short pool a robot makes that up only in its turns, so the warning would outlast
the outage by many minutes. So only the first second of a gap counts. That alone would let the first lucky plan after a long gap turn the verdict green. So a robot that
was told of a failure also needs 1.5 s of driving, which is less than one turn.

## What is left

- On a short pool a mild crawl shows slowly, since only turns count. One robot is enough for the warning.
- A robot that keeps over 40% of its speed is green. One that keeps about half is named now and then, as the table shows.
- The robot's rule is too slow for late answers, so [the relay's count of them](bugs/half-late-answers-stay-green.md) withholds green too.
- A robot of 0.4.0 gives only its share of all the time wanted. If that is low, the verdict says that it is not known whether it creeps.

No metres changed: the rule only watches.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Findings

A trouble that comes and goes stays listed until the robot makes progress, or is parked:

- A robot stays in `robots_halted` until it has driven a metre, if its wheels jammed, it halted twice for one fault, or it keeps restarting.
  That means three restarts in 30 s, or three crashes in an hour, and also ends once a boot outlasts the two before it. A robot that keeps restarting counts as having a task, even if each boot is parked.
- A robot stays in `robots_without_plans` until a plan drives it. If its own camera, link and disk take over a quarter of `accept_within_ms`, status
  blames late plans on those, and gives their times.

A robot *waits* only while it has a task, and is neither held nor halted. Advancing a metre, or parking, ends the wait. Driving in tight circles does not. A new instruction ends only the part before the robot last
moved. Under a speed limit below 0.25 m/s, the wait runs slower in proportion.

| relays | meaning | level |
| --- | --- | --- |
| `relays_unseen` | Other relays heard a relay in the last 3 s, but it does not answer over HTTP. Its robots are left out. One that stood in trouble stays in `robots_unheard`, as not known to be well. | warning |

| keys and orders | meaning | level |
| --- | --- | --- |
| `keyrings_differ` | The relays' keyrings differ, as when one missed a revocation. If one of them dies, a watcher keeps the finding until the others load another keyring. | warning |

| servers | meaning | level |
| --- | --- | --- |
| `servers_slow`, `servers_wrong` | A server has been in that [state](../docs/operating.md#states) for 2 s. It is left out while such servers are under a tenth, and all others are well. | likewise |

| servers | meaning | level |
| --- | --- | --- |
| `calls_late` | As `servers_slow`, but the path from the relay loses or holds up the calls, or most robots lack air. `line_thin` or `radio_full` comes first, and the servers are listed as `late`. | likewise |

| servers | meaning | level |
| --- | --- | --- |
| `model_slowed` | Robots take turns or lack plans, and half of the servers take twice their best time of the last day. A restart of the server or relay forgets that time. | warning |

| keys and orders | meaning | level |
| --- | --- | --- |
| `order_fits_no_robot` | A name or pattern in an order fits no robot that was heard in the last hour. For a region's order, only the region's status checks that. | warning |

| robots | meaning | level |
| --- | --- | --- |
| `robots_stuck`, `robots_halted`, `robots_unheard`, `robots_without_plans` | A robot [waits for a person](../docs/takeover.md#find-a-robot-that-needs-a-person), is halted, is silent, or gets no plan when it tries. A parked robot whose log or base has failed is named as halted. | warning, or a fault as above |

### What is not known

| cause of `unknown` | meaning |
| --- | --- |
| `pool_unknown` | Robots take turns just after half of the servers were too slow. That can last 20 s even on an ample pool, so status asks for no servers. |

### Robots that crawl

A robot brakes in each gap between plans, and must then speed up again:

```
WARNING   1 of 1 robot is creeping, namely robot-1: its camera gives a frame every 899 ms, and a plan drives for only 240 ms; it needs a faster camera or model, or a later expiry (plans drove 26% of its turn, at 6% of its top speed).
```

A robot is *creeping* once it keeps under 40% of the speed that its plans ask for, and has fallen 0.9 s of driving behind that. A robot with a tenth of
that speed shows after 3 s, and one with 30% after 9 s. On unbroken plans, either is well again after 5 s. A robot that keeps over 40% raises no
finding, so also watch `metres_per_s`.

- On a short pool, a crawl takes longer to show, since only a robot's turns count. An outage counts only for its first second. `starting` counts
  only if a new task, hold or stop came within 2 s of the last.
- One lucky plan can look like the end of an outage. So after a failure, a robot counts as creeping until plans have driven it for 1.5 s. After a spell
  with no relay or server, the robot counts until it drives, or waits for its turn.
