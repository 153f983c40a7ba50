# Where the time goes: the baseline

Area: figures. Status: current.

All of this was measured at 505061d9, before pods and hubs. The first part ran the region as real processes. The second accounts, in the simulator, for the GPUs' time and for
each millisecond of a lease. They led to pods, since GPUs mostly ran empty seats or waited for a relay, and to the work on faults, since a smooth ride has about 50 ms of slack.

## The region on 145 machines

**The question.** The region had only been simulated, since its tenth fills 32 cores. Do its 10,000 robots drive as far and as smoothly as real processes?

**The answer.** Not on these machines: they drove 53% as far. The hosts took 17% of the processors away, and the lab's radios and lines fell behind. So **the run does not separate
Leash from the lab.** It does show how little slack a smooth ride has: the typical plan was in time, and the slower ones were not.

### The run

`bench/region.py --seed 72001`: 10,000 robots at 40 sites on 600 fake GPUs, for 60 s after 20. Every node was a process, on 145 virtual AMD EPYC machines with 616 cores.
Tunnels joined them, on the machines' own cores, with a 60,000-byte MTU. To spread the carriers' load, large sites' radios were cut into parts of 130 robots, and each pool into places of 30 GPUs.
Each column is one run. The simulated one has the same cuts; without them it gives 9.92, 0.952, 0.25, 3.0 and 14 s.

| | the limit | simulated | real | real, with 2 kB pictures |
| --- | --- | --- | --- | --- |
| m per server-second | 11.2 | 9.92 | **5.26** | 8.03 |
| time to drive what the limit drives in 60 s | 60 s | 68 s | 128 s | 84 s |
| fresh share | about 0.98 | 0.947 | 0.444 | 0.690 |
| jolts a metre; stops in 100 m | 0.02; 0.4 | 0.26; 3.2 | 2.5; 74 | 1.5; 30 |
| longest wait, s | | 11 | 60 | 60 |
| GPUs busy | | 92% | 68% | 85% |
| moves between relays | | 195 | 5,228 | 4,391 |
| frames' bytes that reached no model | | 11% | 34% | 40% |

The limit is [the roofline](#the-roofline): a GPU answers four robots and the known row in 87 ms, each robot calls every 267 ms, trials take 2.3%, and a robot drives 0.96 m/s. This fleet's demand allows only about 10.1.

### Phases

| | half | 90% | the last |
| --- | --- | --- | --- |
| real: the first plan after a cold start, of 6,093 robots that began on a trip | 2.1 s | 12.9 s | 73 s, and 26 had none |
| real: a site's fresh share, best first | 0.79 | 0.32 | 0.00 |
| simulated: the same | 0.967 | 0.945 | 0.938 |

The simulated fleet reaches 95% of its pace in its ninth second. These are the plans that drove, as p50 / p99 in ms:

| | simulated | real | real, 2 kB |
| --- | --- | --- | --- |
| capture to model | 75 / 159 | 93 / 244 | 76 / 186 |
| in the model | 87 / 104 | 86 / 107 | 87 / 107 |
| model to relay | 5 / 18 | 8 / 102 | 8 / 79 |
| relay to motor | 25 / 37 | 29 / 189 | 28 / 195 |
| **age at the first tick** | **194 / 288** | **218 / 446** | **200 / 421** |

A plan joins the last only if it is under about 233 ms old.

### The machines' time

Percentages of all cores over 40 s of the first real run, from `/proc`. The last three columns divide the first two by program.

| machines | user | kernel, with sending | disk | idle | taken by the host | Leash's nodes | the lab | tunnels |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 66 of robots | 15 | 26 | 2 | 40 | 17 | 25 | 11 | 11 |
| 30 of whole small sites | 17 | 27 | 2 | 37 | 18 | 28 | 14 | 9 |
| 29 of relays | 10 | 21 | 0 | 50 | 19 | 11 | 9 | 14 |
| 16 of servers | 12 | 27 | 0 | 42 | 19 | 15 | 15 | 17 |
| 4 of large sites' lines | 3 | 21 | 0 | 58 | 17 | 0 | 11 | 17 |

Idle time is waiting for the next frame, tick or answer. The busiest relay used half a core. A quarter of the carriers' messages came over 5 ms late, and 79,899 were lost.

### Why the last were last

They had slower machines. The host took 11% from the median machine, 37% from the one at 90%, and 76% from the worst. The same machines were mostly the worst in both runs.
Over the 30 sites that had one machine each, that share and the fresh share correlate at -0.86. Sites that lost 29, 52 and 71% had fresh shares of 0.20, 0.05 and 0.00.
Stalls of over 8 ms came 0.09 times a second on the median machine's core, and 3.8 times at 90%. Half were under 11 ms, and 1% over 43.

P1, P2, P3 and P5 held over 79 million commands. The audit excused 105,324 and 84,607 missed ticks as the host's, and **5 and 7 not**. The first run's five fell on machines whose timers were
then late many times, by at most 9 to 11 ms. So the host is the likely cause, and not a proved one.

### One machine shows the same

The region's tenth as processes, on 32 cores, alternately with b9fe3438:

| | three runs: m per server-second (seconds that the cores waited for their host, with two smaller fleets) |
| --- | --- |
| 505061d9 | 9.34 (3), 8.55 (24), 2.24 (288) |
| b9fe3438 | 1.65 (97), 5.57 (208), 3.22 (274) |

So read the host's share before any real figure. In the simulator, one hub of the estate that stalls for 25 ms in each 70 keeps its robots, and the fleet's fresh share falls from 0.917 to 0.857.

### For the next run

- Run each radio and line on the machine of its robots, and send nothing through a carrier for a line with no limit. Today a frame crosses up to three other machines.
- Let robots share processes, and measure the host's share under load first. Leave out machines that lose over a tenth.
- Copying the records to one machine took 4 s, and the audit 14 s on eight cores.

## The GPUs' time, and a lease's

These runs were simulated, for 30 s after 20, at expiry 500, on one seed. *The tenth* is `bench/region.py --tenth`, and *one site* has 370 robots. *Small sites* are 48 sites of 8 to 39 robots,
832 in all, of which about 550 move. The *prototype* put eight GPUs behind one queue, and the *model* was a small simulator of that design alone. *Smooth* means a fresh share of 0.97 and at most 0.2 jolts a metre.

These are percentages of provisioned GPU time, from a trace of every call. A row is priced at a fifth of a five-row call. The second of each pair is 25% short.

| | tenth, 76 GPUs | tenth, 57 | one site, 25 | one site, 19 | small sites, 105 | prototype, small sites, 50 |
| --- | --- | --- | --- | --- | --- | --- |
| idle: no frame is due | 4.1 | 0.6 | 1.0 | 0.2 | 9.0 | 1.3 |
| idle: the relay gathers a batch | 3.7 | 1.6 | 0.6 | 0.2 | 6.9 | |
| idle: the call is on its way, or gathers at the pod | 5.9 | 4.0 | 2.6 | 1.7 | 8.3 | 4.9 |
| empty seats | 8.3 | 5.0 | 5.4 | 1.1 | 18.4 | 2.5 |
| the known row | 14.9 | 16.9 | 17.3 | 18.4 | 10.9 | 17.5 |
| proof trials | 2.1 | 2.5 | 2.4 | 2.5 | 1.5 | 2.5 |
| calls slower than the median | 1.3 | 1.7 | 1.6 | 2.1 | 1.2 | 1.3 |
| answers that drove nothing | 0.8 | 0.9 | 1.0 | 1.1 | 0.6 | 1.0 |
| overlap of under a frame | 6.5 | 4.5 | 7.1 | 5.3 | 4.4 | 5.9 |
| overlap of whole frames: margins and denser strides | 3.5 | 1.6 | 4.9 | 0.1 | 7.7 | 0.1 |
| **driven** | **48.7** | **60.6** | **56.1** | **67.2** | **31.0** | **63.1** |
| fresh share; jolts | 0.973; 0.18 | 0.840; 0.91 | 0.969; 0.23 | 0.836; 0.48 | 0.969; 0.20 | 0.972; 0.14 |

No slot was ever unlent. The 500 ms of a lease go as follows, as p50 / p99 in ms:

| | tenth, 76 | tenth, 57 | one site, 25 | prototype, 50 |
| --- | --- | --- | --- | --- |
| camera, from the earliest view | 46 / 50 | 46 / 50 | 45 / 45 | 45 / 50 |
| uplink | 10 / 45 | 10 / 44 | 10 / 46 | 10 / 38 |
| wait at the relay | 5 / 45 | 8 / 56 | 3 / 40 | 0 / 0 |
| WAN out | 9 / 23 | 10 / 22 | 9 / 20 | 9 / 20 |
| wait at the slot | 1 / 63 | 2 / 81 | 3 / 89 | 6 / 54 |
| model | 85 / 104 | 86 / 107 | 85 / 103 | 87 / 103 |
| WAN back | 6 / 18 | 7 / 17 | 8 / 17 | 7 / 17 |
| downlink | 4 / 8 | 4 / 8 | 4 / 8 | 4 / 8 |
| sync | 11 / 12 | 11 / 12 | 11 / 12 | 11 / 12 |
| wait for a tick | 10 / 20 | 10 / 20 | 10 / 20 | 10 / 20 |
| *age at the first tick* | *190 / 279* | *200 / 296* | *195 / 289* | *197 / 256* |
| driven | 260 / 320 | 260 / 320 | 240 / 320 | 260 / 320 |
| unused overlap | 40 / 160 | 20 / 140 | 40 / 140 | 20 / 60 |
| the part of a tick at the expiry | 10 / 20 | 10 / 20 | 10 / 20 | 10 / 20 |

### The roofline

Camera, radio, WAN, sync and the last part of a tick take 102 ms in the mean. So stride + wait + call ≤ 398 ms, and a GPU carries
stride × (rows − 1) / (1.02 × call) robots. This is arithmetic, with no wait and no idling. Trials take 2.3% more, and a robot drives 0.96 m/s.

| curve | 15 fps (rows) | 30 fps | triggered camera | 15 fps, no known row | smooth, in the model's pods |
| --- | --- | --- | --- | --- | --- |
| pi0.5, to 5 rows | **12.0** (5) | 13.5 | 14.0 | 15.0 | 10.5 |
| pi0.5, extrapolated at 11.2 ms a row | 15.1 (8) | 15.1 | 15.8 | 17.3 | 11.7 |
| GR00T on L40S | 12.5 (7) | 12.5 | 13.1 | 14.6 | 8.7 |
| H200 | 18.2 (10) | 18.8 | 19.1 | 22.3 | 14.3 |

Sixteen rows never pay at expiry 500. The last three rooflines leave 2 to 10 ms for waits and jitter, where about 30 are needed, so they cannot be reached.
