# Driving the whole region

Area: sites. Status: current.

## The problem

Only the region's tenth had been run. The first run of all 10,000 robots, on 600 GPUs, had a fresh share of 0.965 and 0.23 jolts a metre. Its worst sites had
0.945 and 0.39. The aims were 0.975 and 0.2, and 0.96 and 0.35. A line from each relay each second, with its tiers and its robots in line, showed robots
standing at large sites that held more slots than they wanted.

## The roofline

The tenth on 90 GPUs has a fresh share of 0.978, 0.135 jolts and 1.3 stops in 100 m. No lending can pass that: the rest goes to roams, fades and the starts of trips.
A GPU carries 15 smooth robots at most. One site reached 0.975 with 12 moving robots for each GPU, and carried 14 when it was short.
The region has 10.5 for each of 600 GPUs, and 12.5 for each of 500. But a site of 30 robots takes two or three whole GPUs.

## What was wrong

Each row was measured by itself, on a small fleet that shows it, for 14 to 20 s. Most have one or two seeds, and one slot that falls to another site moves a fresh share by 0.01.

| the wrong rule | the mend | fleet | before | after |
| --- | --- | --- | --- | --- |
| A tier's fill rose only for idle slots. One that batches is never idle, so after a start its fill took 30 s to recover. | Empty rows count as idle. | the tenth | fresh 0.958 | 0.964 |
| Cells raced for each other's idle slots, to which calls had already been sent ahead. | A cell that sends ahead races only while it has under two slots. | 1,450 robots at one site | 0.948; 0.38 jolts | 0.965; 0.17 |
| Cells got slots by their robots' weight, which an urgent robot cannot use up. | Weight counts only up to a robot's use. | the same | 0.925 | 0.948 |
| A small site held one far slot beside two near ones, and hardly used it. | It pleads less for a slot that is alone in its tier. | the tenth | 0.955; 3.0 stops | 0.964; 2.3 |
| A rough ride needs a fifth fewer slots. A site asked only for those, and stayed rough for good. | A site asks for what a smooth ride needs. | the tenth, after a cut line | none borrowed again in 7 s; 570 m/s | 590 m/s |
| Forecasts of need err by a few percent, so some sites stood while others did not. | A site counts its slots for up to 8% less while robots are in line. | 1,730 robots on 87 GPUs | worst site 0.926 | 0.945 |
| Frames crossed a full line as they came, and overflowed its router. | They leave at the line's rate. | 130 robots on 65 Mbit/s | 683 m | 783 m |
| Two seconds of shedding at a start gave 30 s of rough ride. | It lasts three times as long as the shedding. | one relay of the largest site | rough at 28 s | smooth |

A relay also counted all of its servers for each offer, which was about 5% of the whole simulation's work. It now counts again only when a slot has moved.

## What failed

- **Counting empty rows gains nothing on a pool that is short:** 560 robots on 28 GPUs had 0.916 with it, and 0.924 without, over three seeds.
- **Booking more boldly** there, by halving the weight of waiting frames, gave 0.887 against 0.894. Ending turns only at 130% of the slots changed nothing.
- **One fill for turns and another for denser strides** gave 0.944 against 0.963 on the tenth, and nothing on one site.
- **A need that ignores the batch size in use** was steadier, and no better: 0.940 against 0.945.
- **The smooth need within a site too** let three heavy robots on a slow model hoard slots, and cost their fleet a quarter of its metres.
- **Giving up the smooth ride at 82% in place of 75%** kept 3 points more of the pace after a lost zone, for 1.45 jolts against 0.87. `radio/batching-38` lost 4%.
- **Bearing a longer queue on a line** drove 440 to 570 m in place of 640. An overflow makes every link send in small windows.
- **Pacing hid the line's queue until it jammed.** The learnt capacity then overshot again and again, on one seed in eight. It now nears its last limit slowly.

## The result

[figures-0.5.0.md](figures-0.5.0.md#a-region) has later tables, and [figures-0.4.0.md](figures-0.4.0.md#faults-of-the-whole-region) the whole region's faults. On 500 GPUs the fresh share was 0.915 in an early run that had only the fourth mend and two small tunings. On a new seed it is 0.956.

On 600 GPUs and seed 9157, after the last mends to airtime, the longest wait was 6.6 s, and 6.2 with [a mend for small sites](bugs/small-site-keeps-one-slot.md).
Before those mends it was 5 to 12 s, always at the largest site. There a radio cell's robots are at a dozen relays, and each relay judges the cell by one or two of them.
In both long waits that were traced, a relay had cut its estimate of a cell to 0.35 or 0.40, and rationed one robot. Choosing relays by radio cell would end that, and was not tried.

## Five times as large

`bench/region.py --times 5 --seed 4201` has 50,000 robots at 200 sites. Both ran for their first 8 s, and the relays were read in the last two. Each cell is a mean, and then the most.

| | the region | five times |
| --- | --- | --- |
| MB that a robot sends | 1.22 | 1.18 |
| MB that a shared server gets | 13.2, 20.3 | 13.0, 23.3 |
| and sends | 0.37, 0.49 | 0.37, 0.54 |
| MB through a relay, at a site of 3,000 | 409, 995 | 403, 894 |
| its share of a core, by the simulator's model | 0.35, 0.51 | 0.36, 0.50 |
| its links to robots | 680, 1,258 | 676, 1,237 |
| its links to shared servers | 116, 261 | 175, 427 |
| the same at a site of 350 | 101, 116 | 93, 113 |
| and of 30 | 31, 40 | 26, 44 |
| the simulator's kB for each node | 311 | 308 |

The largest sites hear more servers, since in the smaller region they already hear most that there are. Their share of the draw bounds that, at about six times their plan.
Memory was not measured node by node. A shared server's key lists every site. The server walked that list twice in each 100 ms, and now walks only the sites that it links to.

The simulator takes about 22 s of a core for each second of the region, and 4 GB. Its threads meet every 100 µs, so on a busy machine give each run one.

## Real processes

Robots that share a process cost 2.0 ms of processor a second, against 4.1, and 0.9 MB. With relays, servers and carriers, a robot of the region costs 5.6 ms against 7.8.
Ticks that are caught up on would be cheaper still, but the audit would have to excuse them. One real-time thread for 125 robots needs no excuse.

All runs had six busy cores, a zone lost from 40 to 60 s, and the largest site cut off from 50 to 70 s. None broke a promise.

| | metres | fresh | m/s before | without the zone | and the line | after both |
| --- | --- | --- | --- | --- | --- | --- |
| 370 robots at three sites, simulated | 10,575 | 0.721 | 222 | 199 | 103 | 222 |
| the same as processes, 50 of them alone | 10,138 | 0.692 | 221 | 175 | 94 | 209 |
| the tenth as processes, 100 alone, which overloaded the cores | 7,246 | 0.218 | 85 | | | |

On an idle machine with 32 cores, the tenth ran with 500 robots alone, on seed 6403. Each cell of the first two rows has three runs of 25 s, made in turn.

| | m per server-second | fresh | jolts a metre | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- |
| before these changes, all robots alone | 9.23, 9.84, 9.95 | 0.83, 0.90, 0.94 | 0.50, 0.49, 0.21 | 15.6, 10.5, 3.5 | 9.7, 5.8, 5.3 |
| as processes | 10.08, 10.02, 9.98 | 0.946, 0.952, 0.958 | 0.26, 0.24, 0.23 | 3.5, 2.9, 2.6 | 7.4, 7.3, 4.8 |
| simulated | 9.99 | 0.965 | 0.19 | 2.4 | 4.2 |
| as processes for 60 s, with both faults | 9.23 | 0.852 | 0.96 | 13.1 | 8.7 |
| the same, simulated | 9.43 | 0.889 | 0.70 | 6.0 | 7.7 |

The first run of the first row skipped ten ticks with no excuse, while the host kept the cores waiting for 7 s in all. Its records were not kept. No other run
broke a promise. Real processes drive as far as simulated ones, but under faults they stop twice as often, for a cause not yet found.

## Why the whole region has not run on real sockets

The tenth leaves one question open: does a site with several steering relays share far GPUs as well on real sockets as in the simulator? The virtual machines at hand
cannot answer it. Their tunnels carry a few hundred Mbit/s of small packets for each machine. The largest site's line carries several Gbit/s, all through one carrier.
Frames a sixteenth the size would leave the heartbeats and plans, for about a hundred machines by estimate, and would no longer load the lines or the radios. It needs a few large machines on a real network.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### The region

`bench/region.py` writes the scenario of one operator's region. It has 10,000 robots with three cameras, at 40 sites of 30 to 3,000, with
a cell for each 13 robots. Of its 600 GPUs, a fifth stand at the ten largest sites and serve only those. The rest are in two zones 4 to 16 ms away,
and a cloud 26 to 34 ms away. `--tenth` has 1,000 robots at 12 sites, and `--fault` adds one fault from 40 to 60 s. `--then` adds another from 50 to 70 s.

| `--fault` | what happens |
| --- | --- |
| `zone`, `cloud` | a zone's GPUs lose power; the cloud's drain |
| `line`, `thin-line` | the largest site's line is down; the second's carries half of what it sends |
| `radios`, `relays` | the largest site's pickers hear nobody; the second site's relays die |

[figures-0.5.0.md](figures-0.5.0.md#shared-radios) has the figures for shared radios, far pools and the region. A simulated second of the whole region takes about 22 s of a core, and a run 4 GB of memory.
