# The whole estate as real processes

Area: figures. Status: current.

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
