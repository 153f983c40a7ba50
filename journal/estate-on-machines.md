# The whole estate as real processes

Area: figures. Status: current.

The estate ran twice. The first run comes first here, and [the second](#the-second-run-the-answers) has the later build, and worse hosts.

## The question

The estate has only been simulated, since a tenth of it fills 32 cores. Do its 7,980 robots, 45 hubs and 69 pods drive at least 90% as far as real processes? If not, is that Leash, the lab or the hosts?
And what breaks first with a zone lost, half the GPUs or twice the robots? A tenth runs first, on a few machines, to find the smallest cluster that can answer.

## The answer

They drove **98% as far** as in the simulator, but less smoothly: twice the jolts and stops. The tunnels and the hosts add about 12 ms to a plan's age, and the typical plan has no such slack.
With twice the robots, the start breaks first.

## The runs

All ran 7f75f6b3 on `bench/estate.py --times 20 --pod 8 --seed 9301`, for 40 s after 20. Each column is one run. There were 135 virtual AMD EPYC machines of four cores, whose speeds may differ by a factor of two:
70 for robots, 45 for hubs and 20 for pods (`bench/machines/lay_out.py`). Tunnels joined them, on the machines' own cores, with a 60,000-byte MTU and a round trip of 2 ms.
On each machine five robots had their own process and a real disk, and the rest shared a process. The machines were the calmest 135 of 176, by 8 s of short sleeps on every core.

| | the limit | simulated | real | a zone cut off for 20 s | 270 GPUs | 15,960 robots |
| --- | --- | --- | --- | --- | --- | --- |
| m per server-second | 11.2 | 9.13 | **8.94** | 7.36 | 10.03 | 6.05 |
| time to drive what the limit drives in 40 s | 40 s | 49 s | 50 s | 61 s | 45 s | 74 s |
| fresh share | about 0.98 | 0.950 | 0.913 | 0.702 | 0.412 | 0.259 |
| jolts a metre; stops in 100 m | 0.02; 0.4 | 0.26; 2.8 | 0.58; 6.1 | 1.7; 24 | 3.2; 35 | 3.5; 79 |
| longest wait, s | | 10.2 | 11.1 | 19.5 | 21.3 | 40 |
| GPUs busy | | 91% | 93% | 77% | 95% | 79% |
| moves between hubs | | 1,551 | 3,787 | 15,288 | 3,559 | 53,896 |
| frames' bytes that reached no model | | 9% | 9% | 15% | 21% | 25% |
| ticks missed; of those, not excused | | 0 | 240; **2** | 942; 0 | 298; 0 | 3,861; 0 |

The limit is [the roofline](where-the-time-goes.md#the-roofline) of a GPU. This fleet's demand allows less, since a quarter of its robots are between trips. P1, P2, P3 and P5 held over 119 million commands.

### Phases

| | half | 90% | the last |
| --- | --- | --- | --- |
| real: the first plan after all start at once, of 5,161 robots that began on a trip | 5.2 s | 7.6 s | 11.9 s |
| real: a place's fresh share, best first | 0.934 | 0.858 | 0.59 |
| simulated: the same | 0.960 | 0.921 | 0.71 |

The plans that drove, as p50 / p99 in ms:

| | simulated | real |
| --- | --- | --- |
| capture to model | 101 / 178 | 109 / 194 |
| in the model | 87 / 104 | 87 / 105 |
| model to hub | 0 / 10 | 2 / 13 |
| hub to motor | 39 / 63 | 39 / 68 |
| **age at the first tick** | **230 / 323** | **242 / 346** |

A plan joins the last only if it is under about 233 ms old, at four frames' stride. The tunnels account for 4 ms of the 12, and the simulator does not have them.

### The machines' time

Percentages of all cores over the measured 40 s, by `bench/machines/table.py`. The last three columns divide the first two by program. The lab is its carriers, physics and bare timer.

| machines | user | kernel, with sending | disk | idle | taken by the host | Leash's nodes | the lab | tunnels and the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 70 of robots | 12 | 21 | 0 | 59 | 5 | 12 | 15 | 6 |
| 45 of hubs | 12 | 32 | 0 | 51 | 3 | 10 | 18 | 16 |
| 20 of pods | 11 | 20 | 0 | 61 | 5 | 12 | 7 | 12 |

Idle time is waiting for the next frame, tick or answer. The busiest hub used 55% of a core, and the largest 283 MB. Of the carriers' messages, 0.8% came over 5 ms late.

### Why the last were last

Mostly not for their own machines. The same places, real against simulated:

| the host took, of the robots' machine | machines | metres | fresh share, against about 0.950 |
| --- | --- | --- | --- |
| under 2% | 22 | 98.7% | 0.921 |
| 2 to 9% | 37 | 97.8% | 0.913 |
| 10% or more | 11 | 96.9% | 0.896 |

So three quarters of the loss in fresh share is common to all, and lies on the way through hubs and pods. The hosts took up to 20% of those machines too, and the run does not separate that from the tunnels.

## What broke

- **Skipped ticks.** The two that the audit did not excuse, and seven in the first tenth, are of one kind; seven of those nine were read row by row. Each fell in a brake, after earlier stalls had put its steps up to 15 ms behind.
  One more stall of under 8 ms then cost the tick. [The promises](../docs/promises.md#what-they-assume) name that limit, and the audit of that build did not know it.
- **A lost zone** kept 69% of the pace from its third second, and a robot went 14 s without a plan. The aims are 80% and 10 s.
- **Twice the robots, all starting at once.** Nothing moved for 12 s, and the fleet reached its pace only after 45 s. Every robot that boots dials each listed hub, and the estate lists six.
  A hub greets 8,000 at once and then 500 a second, so 15,960 need at least 16 s. Those machines' sockets also overflowed, which is the lab's part. Hubs that restart cause no such crowd, since a running robot knows them all.
  Dialling one listed hub of each zone would halve the crowd, at the cost of a slower start. It was not built: the limit is the target's size, and robots at 2,000 places do not boot together.
- **The audit** took 82 s on 135 folders, since it built the scenario again for each. Ten folders now take 1.7 s to open, and took 4.5.

## Finding the cluster

A tenth of the estate ran first (seed 7301). The simulator gives 9.17 m and a fresh share of 0.944.

| machines of four cores | the hosts took of the robots' machines, mean and worst | m per server-second | fresh share |
| --- | --- | --- | --- |
| 12, as they came, with nine hubs on two | 15%, 49% | 7.78 | 0.788 |
| the same, with a busy loop at idle priority on every core | 5%, 11% | 6.44 | 0.630 |
| the calmest 17 of 26, with nine hubs on six | 2%, 11% | 9.03 | 0.923 |

**A wrong guess:** that a core which never sleeps would be spared the host's delay in waking it. Less time was taken, but in longer pieces, and 22,641 ticks were missed in place of 1,064.

All of it cost 154 core-hours.

## The second run: the question

Since the first run, all hubs steer, refused frames pass to a second pod, and hubs greet a crowd faster. None of that has run at full size as real processes, and a tenth still fills 32 cores.

1. On a new seed, does the real ride come closer to the simulator's, and where does the time go now?
2. Do the promises hold when a zone is lost, and hubs, pods and robots fail during that loss?
3. With twice the robots all starting at once, does the fleet still need 45 s to reach its pace?
4. Does the audit, which now knows the room that a brake has, leave any skipped tick unexcused?

The first run found the smallest cluster that answers: the calmest 135 of 176 machines of four cores. A few of eight cores audit the runs, and simulate the same scenarios and the whole region.

## The second run: the answers

1. **The ride was worse, and the metres miss their aim:** 89% of the simulator's, against 90%. The hosts took up to 70% of single machines. The first run's build did no better on these machines.
2. **The promises held** through every fault: P1, P2, P3 and P5 over 143 million commands in all. But real fleets kept only about 60% of their pace, and some robots stood throughout.
3. **Twice the robots never started.** Nothing moved in 60 s. The first run's build did the same here. That has [since been cured](#a-third-cluster-what-cures-the-start).
4. **One tick of 62,232 that were missed is not excused,** so that run broke P4. It is [traced below](#the-tick-that-was-not-excused).

### The runs of 01848ebd

The scenario is `bench/estate.py --times 20 --pod 8 --seed 88201`, for 40 s after 20. Each column is one run, and no run of this build is left out. The machines were as before, but lacked AVX-512.
The first try had the calmest 135 of 176, with the very calmest for hubs and pods. That probe misled: under load, the hosts took over 30% from seven of those hubs' machines.
So the later runs left out the eight machines that had lost most under load, and gave the best to the hubs: 62 for robots, 45 for hubs and 20 for pods.

| | simulated | real, first try | real | faults, simulated | faults, real | machines cut off, real |
| --- | --- | --- | --- | --- | --- | --- |
| the hosts took, of robots', hubs' and pods' machines, % | | 4, 13, 6 | 9, 6, 4 | | 8, 8, 12 | 6, 6, 9 |
| of the worst machine, % | | 70 | 68 | | 55 | 68 |
| m per server-second; the limit is 11.2 | 9.19 | 6.39 | **8.14** | 7.71 | 5.61 | 6.17 |
| time to drive what the limit drives in 40 s | 49 s | 70 s | 55 s | 58 s | 80 s | 73 s |
| fresh share | 0.965 | 0.532 | 0.786 | 0.753 | 0.502 | 0.564 |
| jolts a metre; stops in 100 m | 0.19; 1.7 | 2.8; 36 | 1.6; 21 | 1.3; 16 | 2.9; 60 | 2.9; 47 |
| wait at p99, and the longest, s | 4.1, 9.3 | 23, 40 | 28, 40 | 8.1, 11 | 25, 40 | 24, 40 |
| pace from the third second of the cut | | | | 66% | 62% | 59% |
| GPUs busy | 91% | 79% | 91% | 77% | 70% | 71% |
| moves between hubs | 59 | 25,548 | 5,580 | 10,293 | 19,719 | 15,717 |
| the lab's packets that came over 5 ms late | | 9.5% | 6.9% | | 9.7% | 6.2% |
| ticks missed; of those, not excused | 0 | 3,794; 0 | 18,116; **1** | 0 | 16,377; 0 | 3,219; 0 |

A wait of 40 s means that some robot never made a metre. In the first run, 0.8% of the lab's packets were late and 240 ticks were missed, which shows how much worse these hosts were.

- **Faults** are the scenario's, made with signals. Zone `za` is cut off from 30 to 50 s. Meanwhile three hubs of `zb`, two of them listed, are killed for 10 s, and one of `zc` is paused for 5 s. Sixteen GPUs lose power for 10 s, and ten robots for 3 s.
- **Machines cut off** has no fault in its scenario. The network itself was partitioned for the same 20 s, around the machines of `za`'s 15 hubs and of 24 of the 69 pods. One more hub's machine was frozen for 5 s.

In both, the fleet was back at its earlier pace within about 6 s of the cut's end.

As a control, 7f75f6b3 ran the same seed for 30 s on the same 127 machines, which lost 9, 5 and 7%. From 20 to 30 s it drove 7.66 m for each server-second, and 01848ebd 8.10.
So nothing shows that the product got worse. The hosts vary too much from run to run to show that it got better.

### The second run's phases

These are of the column *real*.

| | half | 90% | 99% | the last |
| --- | --- | --- | --- | --- |
| real: the first plan after all start at once, of 5,207 robots that began on a trip | 5.2 s | 8.6 s | 11.9 s | 43 s |
| the same in the first try | 24 s | 28 s | 34 s | 43 s |
| simulated: the same | 3.3 s | 6.8 s | 8.3 s | 9.6 s |
| real: a place's fresh share, best first | 0.855 | 0.678 | | 0 |
| simulated: the same | 0.969 | 0.940 | | 0.75 |

| plans that drove, p50 / p99 in ms | simulated | real |
| --- | --- | --- |
| capture to model | 98 / 173 | 111 / 220 |
| in the model | 87 / 104 | 86 / 106 |
| model to hub | 0 / 10 | 3 / 19 |
| hub to motor | 38 / 63 | 40 / 122 |
| **age at the first tick** | **229 / 319** | **245 / 408** |

| machines, % of their cores | user | kernel, with sending | disk | idle | taken by the host | Leash's nodes | the lab | tunnels and the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 62 of robots | 14 | 23 | 0 | 53 | 9 | 14 | 16 | 6 |
| 45 of hubs | 14 | 34 | 0 | 44 | 6 | 12 | 20 | 16 |
| 20 of pods | 13 | 21 | 0 | 60 | 4 | 14 | 7 | 13 |

Idle time is waiting for the next frame, tick or answer. The busiest hub used 57% of a core. The GPUs are the bottleneck, and the run is within 1.4 times their limit.

### Why the last were last: starved hubs keep their robots

Each robot is counted with the hub that sent most of its plans. Cells are fresh shares, with the number of robots.

| the host took, of the robot's machine | of its hub's: under 3% | 3 to 9% | 10 to 29% | 30% or more |
| --- | --- | --- | --- | --- |
| under 3% | 0.87 (1,534) | 0.83 (546) | 0.67 (299) | 0.25 (59) |
| 3 to 9% | 0.84 (2,176) | 0.83 (560) | 0.81 (208) | 0.31 (140) |
| 10 to 29% | 0.79 (1,311) | 0.81 (426) | 0.74 (203) | 0.31 (113) |
| 30% or more | 0.61 (291) | 0.74 (64) | 0.47 (17) | 0.15 (13) |

Three hubs lost 31, 46 and 68% of their machines, and their robots had 0.45, 0.25 and 0.11. Both runs with faults had such hubs too. **The hosts are the cause, but the tail is Leash's:** most hubs beside them were well, and the robots stayed.
Three robots' logs were read. Each had joined a starved hub, and then stayed to the end. One left a far zone that gave it plans, went home to such a hub at 7.6 s, and had no plan for the remaining 52 s.

The simulator shows the same with no lab in the way. In a small estate, one hub of six was made slower from 8 s, and the fleet measured from 14 to 26 s, on seed 5.

| that hub | is well | dies | 30 times slower | 40 | 50 | 65 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the fleet's fresh share | 0.974 | 0.970 | 0.902 | 0.912 | 0.899 | 0.932 | 0.958 |
| robot-seconds on trips at that hub | 196 | | 169 | 122 | 104 | 56 | 12 |

So a hub that only just answers costs more than a dead one. Pausing it for 14 ms of each 20 cost almost nothing (0.968), so the likely harm is lost work rather than delay. [Two rules were wrong, and are mended](sick-hubs.md).

Robots with a calm machine and a calm hub still had only 0.87. Their plans crossed tunnels, and pods whose machines lost up to 31%. The run does not separate those from Leash.

### Twice the robots: the start collapses

`--times 40 --gpus 540` has 15,960 robots and 84 hubs, on the same 45 machines. All boot together.

| | first plans: half, and the last | m per server-second | fresh share | longest wait |
| --- | --- | --- | --- | --- |
| simulated | 5.7 s, 12 s | 10.4 | 0.428 | 16 s |
| real, 01848ebd | none in 60 s | 0 | 0 | |
| real, 7f75f6b3, on these machines | none in 45 s | 0 | 0 | |

No promise broke. The hosts took 5 to 8%. The hubs' machines were 57% busy and the robots' 71%, while the pods idled. The hubs' machines dropped 1.9 million packets in 38 s, and a quarter of the lab's packets came late.
Robots warned 147,000 times that no relay answered. Hubs and pods warned that they could not reach hubs either.

The likely cause is a loop. A dial that is not answered in time is dropped and made again, so a hub's work on it is wasted. A hub also serves no customer until it has heard another hub, through the same crowd.
That was not proved, and the lab's carriers and the tunnels took more of these machines than the hubs did. The simulator does not show it.

**A wrong guess:** that the two changes since the first run had caused it. One eased the limit on handshakes, and one dials listed hubs again sooner. The control has neither. So easing the limit was no cure, and whether it helps is not known.

The target's size is near the same edge. In the first try nothing moved for 20 s, while a listed hub's machine dropped 62,000 packets. The fleet then recovered by itself.
[The third cluster](#a-third-cluster-what-cures-the-start) tried two cures.

### The tick that was not excused

A robot that shared a process was in a brake, and its tick 2604 had left 8 ms late, at 52.350 s. A full step must follow the last by 20 ms, so tick 2605 could leave only from 52.370 s until its end at 52.382 s.
The bare timers were late by 6.6 ms from 52.370 s, and by 6.6 ms again from 52.377 s. **None of that machine's 128 robots sent a command from 52.370 to 52.381 s,** where about 70 would be usual. The host took a third of that machine over the run.

So the machine stalled for the whole of the time that was left, in two pieces, and the audit excuses a tick only beside one stall of 8 ms. That is the known issue `bases/stall-under-a-period-costs-ticks`. The base's watchdog finished the stop.
The audit of ad42d7b8 still calls it a breach, and adds that it fell amid short stalls.

### The simulations at full size

All are of 01848ebd, on seeds that nothing was tuned on. No promise broke. Bold figures miss.

| | seed | m per server-second | fresh share | that of places, at the 5th percentile | jolts a metre | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the estate's target | | 8.95 | 0.96 | 0.92 | 0.2 | 2.5 | 8 |
| the estate | 88201 | 9.19 | 0.965 | 0.925 | 0.19 | 1.7 | **9.3** |
| | 88202 | 9.19 | 0.965 | 0.925 | 0.19 | 1.7 | **8.6** |
| | 88203 | 9.10 | 0.963 | 0.923 | 0.19 | 1.8 | **11.5** |
| with only the zone cut off | 88201 | 7.87 | 0.770 | 0.659 | 1.2 | 14 | 10.3 |
| on 270 GPUs | 88201 | 10.2 | 0.423 | 0.322 | 3.1 | 36 | 18 |
| the region's target | | | 0.975 | | | | 6 |
| `bench/region.py --pod 10`, on 600 GPUs, for 60 s | 88201 | 10.0 | 0.982 | 0.979 | 0.11 | 0.84 | 5.5 |
| | 88202 | 9.91 | 0.982 | 0.980 | 0.11 | 0.85 | 5.3 |
| | 88203 | 10.0 | 0.981 | 0.978 | 0.11 | 0.90 | 5.2 |

On each seed, one place of 2,020 passed the estate's 8 s: twice the same cell of 25 robots, and once a shop of two. The lost zone kept **69%** of its pace, against an aim of 80%. Half the GPUs did not run as real processes this time.
An estate took 5 to 8 minutes on eight cores, and a region 21 minutes on two.

All of the second run cost 195 core-hours.

## A third cluster: what cures the start?

**The question.** Nearly every robot and every hub warned of the same six hubs: the listed ones, which are also the voters. Does the fleet start if hubs and pods are greeted before robots, if robots rest between dials, or only with both?
One machine cannot hold 15,960 robots, and the simulator has no real handshakes. The same 127 machines' worth runs each build for 45 s, beside the build that has neither.

**The answer: robots must rest.** A robot with no link ignores its roster's rests, and each new dial begins again with a patience of 150 ms. By those constants it sends each listed hub about three hellos a second.
That is 48,000 a second from this fleet, at a hub that gives 10,000 cookies a second, and 500 greetings beyond those that succeed. Hubs need the same six to become sure of their orders, and wait in the same crowd.

The machines were taken as they came, and their hosts took 7 to 17% in the mean. The builds are c63e07ac and one change each. Rows are single runs, in the order that they ran. Metres are of 20 to 45 s.

| build | robots moving at 10 s | 20 s | 40 s | m per server-second | warnings that no hub answers | ticks missed; not excused |
| --- | --- | --- | --- | --- | --- | --- |
| unchanged | 284 | 780 | 1,393 | 1.14 | 148,897 | 37,375; 0 |
| [hubs' and pods' hellos go first](paths/start-hubs-first.patch) | 0 | 0 | 0 | 0 | 95,760 | 36,432; 0 |
| [a rest between attempts](paths/start-rest-between-attempts.patch) | 5,135 | 5,556 | 6,038 | 7.21 | 930 | 42,910; 1 |
| **a rest between dials** | 4,658 | 5,501 | 5,574 | 6.76 | 15,618 | 43,008; 3 |
| unchanged | 169 | 3,544 | 5,464 | 5.79 | 80,670 | 118,293; 0 |
| **a rest between dials** | 4,441 | 5,243 | 5,688 | 6.72 | 15,117 | 118,754; 8 |

The pool allows about 6,000 to move. With a rest, the fleet moves from its fourth second. Some robots still never made a metre, as on any run with starved hubs.

- **Chosen (5f49f733):** after a dial that met silence, a customer's robot rests before it dials that hub again. The rest is 1 to 2 s, and doubles up to 4 to 8 s. It ends for good once the robot has reached that hub, so a failover is no slower.
  The cost is that a robot which boots while its hubs are out of reach joins up to 8 s later. The simulator does not run the dialler, so no simulated run changed.
- **The rest between attempts** was a little quicker. But it leaves each dial only its first attempt, of 150 ms, so a robot might never reach a far hub. It also delays the return after any outage. Both are by reading.
- **A wrong guess:** that hubs would be enough, if they got through first. The listed hubs' machines dropped 3 million packets before any hub could sort them. Why that run was worse than the unchanged ones was not traced.
- Both changes together, the target's own size, and hubs that restart under a running fleet were not run. A robot never rests from a hub that it has once reached, so such a crowd is not ruled out.

### What those runs broke

P1, P2 and P5 held in all six. Only runs with a rest broke a promise. They also drove the furthest, and the change touches neither the tick nor the guard.

**P4.** The twelve ticks are three instants, each on one machine, and the audit finds all twelve amid short stalls. Each instant has timers that were 3 to 8 ms late, one after another.
Of the nine robots that the reports name, four were in a brake, and five at rest. The records name no core, so the hosts are the likely cause, and not a proved one.

**P3, once,** with the rest between attempts. The first step of one brake took off 0.06 m/s, where a full step is 0.08. That is 0.4 mm of travel.

| on the robot's clock, ms | |
| --- | --- |
| 0 | the plan's last command leaves |
| 19.69 | the lease expires. A full step would be too soon, so the guard's rule shortens it by a quarter |
| 21.41 | the step leaves. Eight other robots leave within 0.1 ms of it, and timers are 0.4 to 0.8 ms late |

The audit allows 1 ms between the choice of a step and its leaving, unless a timer was 1 ms late. So it finds that a full step had time. The step is the one that the guard should choose at the tick's start, so this is most likely false blame.
The time of the choice is not recorded. The audit was left as it is.

This cluster cost 95 core-hours.
