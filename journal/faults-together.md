# The rules for faults, run together

Area: relay. Status: current.

The rules for [relays and lines](riding-out-faults.md), for GPUs and for [the ride](ride.md) were each tuned alone. This is what they do in one build, and what they broke in each other.

## Results

`bench/faults.py` simulated these with pods, on 3c1d2cb9 and seeds 9201 to 9204, which nothing was tuned on. *Metres* are what the site loses against the same seed with no fault.
Two runs differ by 5 to 10 m by luck, so a mean near its target shows neither a hit nor a miss. Means over their target are in bold.

| fault | metres, mean (range) | target | robots that came to rest | gap, p99 and worst, ms |
| --- | --- | --- | --- | --- |
| `line-100ms` | 5.0 (2 to 7) | 15 | 2.8 | 280, 360 |
| `relay-kill` | -1.0 (-9 to 4) | 6 | 1.0 | 254, 340 |
| `relay-pause` | -0.4 (-14 to 10) | 6 | 1.8 | 260, 380 |
| `relay-drain` | **2.9** (-2 to 10) | 2 | 0 | 200, 240 |
| `relays-roll` | 0.0 (-10 to 7) | 5 | 0 | 240, 260 |
| `relay-cut-robots` | 0.9 (-12 to 11) | 8 | 0.8 | 227, 320 |
| `relay-cut-zone` | 12.0 (6 to 24) | 30 | 8.8 | 380, 640 |
| `loss-3` | -0.6 (-10 to 7) | 7 | 1.0 | 260, 440 |
| `gpu-kill` | **6.9** (1 to 13) | 6 | 0.8 | 236, 400 |
| `gpu-hang` | 5.0 (1 to 8) | 6 | 0.5 | 251, 280 |
| `gpus-roll` | **107** (27 to 240) | 40 | 39.8 | 1,523, 3,880 |
| `plus-40ms` | **166** (62 to 239) | 120 | 84.2 | 1,814, 3,480 |
| `cold-start` | **633** (589 to 689) | 540 | 132 | 3,816, 6,214 |

With no fault, `everyday` has 0.096 jolts a metre and **0.73** stops in 100 m, against targets of 0.11 and 0.7. `spare-gpus` has 0.047 and **0.55**, against 0.05 and 0.5.

## What the rules broke together

The seeded search and the sites' check found each of these only once all rules were in one build.

| symptom | cause | remedy |
| --- | --- | --- |
| After a slow spell, most servers stayed unused for good: 4 of 6 seeds, and 2 of 6 before the new rules | The spell's own probes had used the budget up | The budget is refilled when a spell ends. Without that, 2 seeds of 10 drove under half as far in the next 8 s |
| While a site split for want of processor time, robots moved twice | A busy relay took its own backlog for stalls of its machine, so the new cells ranked last | A backlog is no stall |
| A sound robot was barred after relays failed | Each change of relay renewed its strike | A ticket carries a strike only for the first half of its life, and the next relay keeps it for as long |
| A sound robot was barred on a model with a long tail | Two slow calls in a row counted as two hangs | A task that the model has answered is barred at its third hang. That costs one more GPU where the task is at fault |
| A robot waited 30 s for its metre, and not 17 | A task that came while it waited earned it no distance for turning round | It is owed that distance |

A shorter first bar with a longer allowance for turning also passed the sites' check. It was dropped, since it only hid the last two causes.

The sites' check now passes narrowly: the worst waits are 1.35 and 1.38 times the best earlier release's, with 5 s added to both, where 1.4 is allowed.

## The same faults at 0.6.0

`bench/faults.py --seeds 88101 88102 88103 88104` ran on 01848ebd. Nothing was tuned on those seeds, and no promise broke. `gpus-roll` and `cold-start` miss their targets, and both calm rides stop a little too often.
One seed of `gpus-roll` lost 338 m, and the other three about 38 m together. That seed was not traced.

| case | metres lost, or jolts and stops | target | robots brought to rest | gaps: p99 and worst, ms |
| --- | --- | --- | --- | --- |
| `line-100ms` | 4.2 (1 to 6) | 15 | 0.2 | 200, 260 |
| `relay-kill` | 2.9 (-1 to 7) | 6 | 1.8 | 272, 520 |
| `relay-pause` | 3.1 (1 to 6) | 6 | 1.8 | 247, 520 |
| `relay-drain` | -0.8 (-1 to -0) | 2 | 0.0 | 200, 200 |
| `relays-roll` | 2.8 (1 to 4) | 5 | 0.8 | 240, 260 |
| `relay-cut-robots` | 2.7 (1 to 5) | 8 | 0.2 | 163, 300 |
| `relay-cut-zone` | 13.6 (8 to 21) | 30 | 6.8 | 320, 640 |
| `loss-3` | 0.2 (-2 to 2) | 7 | 0.5 | 240, 280 |
| `gpu-kill` | 2.5 (0 to 7) | 6 | 0.0 | 180, 200 |
| `gpu-hang` | 5.6 (2 to 12) | 6 | 0.0 | 240, 260 |
| `gpus-roll` | 93.9 (8 to 338) | 40 | 23.5 | 260, 780 |
| `plus-40ms` | 81.9 (42 to 155) | 120 | 25.0 | 320, 4400 |
| `cold-start` | 618.5 (562 to 670) | 540 | 127.8 | 4321, 6088 |
| `everyday` | 0.081, 0.76 | 0.11, 0.7 | | |
| `spare-gpus` | 0.049, 0.55 | 0.05, 0.5 | | |
