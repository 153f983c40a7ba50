# Figures of 0.5.0

Area: figures. Status: history.

These were [the performance page](../docs/performance.md) until 0.6.0. The drawn sites, the region's faults and the real peers have not been measured since.

Except under [Pods](#pods), figures are of the source between 505061d9 and 736f6384, without pods or hubs. Nothing was tuned on their seeds, unless a section says otherwise.
Some real runs broke P4, on [a busy machine](#on-a-busy-machine).
`bench/performance.py` made the runs, and `git show 01848ebd:bench/results/performance.csv` has them.
The robots and the model are [the lab's](../docs/scenarios.md), in real runs too.

The main figure is metres of route for each provisioned server-second. The *wait* is the longest that any robot of a run took to advance a metre.
Jolts and stops are [the audit's](../docs/audit.md). These scenarios have 400 robots and 4 relays, at expiry 500:

| scenario | robots | servers |
| --- | --- | --- |
| `empty` | ideal boards | 200, of a 350 ms model |
| `strict-board` | a 35 ms camera, a 10 ms disk and a jittery radio | the same, but unable to cancel a call |
| `uneven` | 20 that never rest, 260 that dwell, and a shift of 120 | 200 of three speeds, of which 50 fail for 30 s |
| `batching` | as in `strict-board` | 15, of a 72 ms model that batches |

## Simulated

Means of three runs of 120 s, with each [kind of base](../docs/bases.md). Other rows use `deadlines`. The ceiling is a dynamic program's estimate, for
robots that drive straight, with no ticks and no disk, on a pool that never idles.

| scenario | with | ceiling | m per server-second | wait, s | jolts a metre | stops in 100 m |
| --- | --- | --- | --- | --- | --- | --- |
| `empty` | `deadlines` | 0.31 | 0.252 | 19 | 4.3 | 85 |
| `empty` | `keeper` | 0.31 | 0.272 | 18 | 3.1 | 58 |
| `empty` | `stamped`, with a 50 ms timeout | 0.31 | 0.204 | 18 | 5.5 | 105 |
| `empty` | an eased stop of 0.15 m |  | 0.235 | 18 | 1.6 | 56 |
| `empty` | `max_wait_s = 30` |  | 0.277 | 33 | 3.8 | 40 |
| `strict-board` | `deadlines` | 0.156 | 0.0985 | 36 | 6.3 | 160 |
| `strict-board` | `keeper` | 0.156 | 0.113 | 32 | 3.9 | 101 |
| `strict-board` | `stamped`, with a 50 ms timeout | 0.156 | 0.0658 | 67 | 11 | 396 |
| `strict-board` | an eased stop of 0.15 m |  | 0.121 | 54 | 1.6 | 69 |
| `batching` | `deadlines` | 18.8 | 12.2 | 12 | 3.2 | 22 |
| `batching` | `keeper` | 18.8 | 12.4 | 12 | 2.7 | 20 |
| `batching` | `stamped`, with a 50 ms timeout | 18.8 | 11.7 | 12 | 3.1 | 20 |
| `batching` | a model that names no load | 18.8 | 12.2 | 12 | 3.2 | 22 |
| `uneven` | `deadlines` |  | 0.275 | 17 | 3.8 | 46 |

## Servers for a whole fleet

The fewest servers that give 400 robots of `strict-board` a plan on 95% of their ticks. In brackets is the floor: no slot idles, no call is slow, and each plan
drives from its arrival to its expiry. Batches are of up to 16, and each further frame adds 13% to a call.

| the model takes | expiry 500 | 500, with batches | expiry 1,500 | 1,500, with batches |
| --- | --- | --- | --- | --- |
| 350 ms | none: 3,000 give 0.78 | no time to batch | 249 (123) | 249 (73) |
| 150 ms | 302 (200) | 214 (84) | 53 (45) | 25 (11) |
| 72 ms | 90 (76) | 37 (22) | 23 (21) | 6 (5) |

Each size was found to within 4% by bisection, on one seed and runs of 60 s. The share does not rise evenly with the pool, so allow a tenth more.
[`leash capacity`](../docs/capacity.md) sizes a pool for your own fleet.

## Shared radios

The scenarios in `scenarios/radio` put 400 robots on [shared access points](../docs/radios-and-places.md). These are means of three runs of 120 s, against the same
runs on private links. The ceiling is what roams and fades leave, or what the crowded cells could carry, [whichever is less](air-ceiling.md#the-result).

| scenario | ceiling | metres kept | m per server-second | wait, s | jolts a metre | stops in 100 m | moves between relays, a minute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 88.5% | 87.8% | 0.221 | 20 | 5.3 | 121 | 0.3 |
| `batching` | 97% | 92.8% | 11.3 | 15 | 3.4 | 30 | 2.3 |
| `batching-38` | 94% | 85.6% | 8.35 | 16 | 0.37 | 6.5 | 3.8 |
| `heartbeats` | 99% | 98.9% | 1.86 | 4.6 | 0.08 | 1.8 | 1.3 |
| `cameras` | 91% | 86.6% | 1.63 | 19 | 0.13 | 5.2 | 1.0 |
| `cameras-batching` | 86% | 75.0% | 9.05 | 38 | 3.6 | 55 | 4.2 |

## Far pools

The scenarios in `scenarios/far` have 100 robots on 8 GPUs that batch. The first is on a LAN. The others name their round trip in ms, and add 2 ms of jitter or 0.1% of loss.
These are means of three runs of 45 s. The ceiling is 4,450 m, or 12.4 for each server-second, where no robot is ever short of plans.

| scenario | metres | m per server-second | wait, s | jolts a metre | stops in 100 m | fresh share |
| --- | --- | --- | --- | --- | --- | --- |
| `a-gpus-08` | 4,082 | 11.3 | 6.1 | 0.44 | 2.9 | 0.908 |
| `b-rtt-030` | 3,401 | 9.45 | 6.7 | 0.74 | 9.7 | 0.755 |
| `b-rtt-030-jit2` | 3,432 | 9.53 | 6.1 | 0.76 | 8.9 | 0.760 |
| `b-rtt-030-jit2-loss` | 3,329 | 9.25 | 5.7 | 0.73 | 9.0 | 0.736 |
| `b-rtt-060` | 3,788 | 10.5 | 4.6 | 3.1 | 4.0 | 0.774 |

## Pods

These are means of three simulated runs of 30 s, after 20, but for the short pool, which is one run. All have [pods](../docs/pods.md) of up to 10 GPUs. [The journal](pods.md#later-figures) names their sources, and says where pods lose.

| fleet | GPUs | m per server-second | wait, s | jolts a metre | stops in 100 m | fresh share |
| --- | --- | --- | --- | --- | --- | --- |
| 48 sites of 8 to 39 robots | 50 | 10.2 | 3.9 | 0.12 | 0.9 | 0.981 |
| the same, on a short pool | 40 | 11.1 | 9.0 | 0.31 | 7.4 | 0.802 |
| `bench/region.py --tenth` | 60 | 10.3 | 3.5 | 0.13 | 0.8 | 0.980 |
| one site of 370 robots | 22 | 10.4 | 3.4 | 0.15 | 1.0 | 0.978 |
| `bench/estate.py --pod 10` | 27 | 9.16 | 5.5 | 0.18 | 1.7 | 0.965 |

## A region

[The region](../docs/radios-and-places.md) has 10,000 robots at 40 sites, with shared radios and GPUs across a WAN. Each row is one simulated run of 30 s.

| GPUs | m per server-second | wait, s | jolts a metre | stops in 100 m | fresh share | worst site: fresh share, jolts |
| --- | --- | --- | --- | --- | --- | --- |
| 600 | 10.0 | 12 | 0.32 | 4.2 | 0.934 | 0.913, 0.40 |
| 500 | 10.9 | 11 | 1.2 | 9.3 | 0.789 | 0.740, 1.94 |

Each of [these faults](../docs/radios-and-places.md) strikes a tenth of the region for 20 s of one 60 s run. Shares are of the run with no fault, and
those of sites count all that the run lost against those 20 s, so catching up afterwards raises them. In `burst`, each site reserves three quarters of its share, and one has four times its robots.
In `radios` and `relays`, the struck robots can reach no GPU for those 20 s.

| fault | m per server-second | wait, s | jolts a metre | stops in 100 m | pace from second 3 | 5 s after its end | struck site | other sites |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none` | 9.59 | 8.0 | 0.68 | 7.3 | 100% | 100% |  |  |
| `zone` | 8.85 | 9.7 | 1.3 | 11 | 80% | 105% |  |  |
| `cloud` | 9.24 | 8.3 | 1.1 | 8.9 | 90% | 101% |  |  |
| `line` | 9.47 | 8.3 | 0.85 | 7.4 | 95% | 103% | 85% | 103% |
| `thin-line` | 9.42 | 16 | 0.86 | 8.6 | 91% | 106% | 51% | 101% |
| `radios` | 8.87 | 27 | 0.76 | 6.6 | 73% | 105% | 31% | 103% |
| `relays` | 9.32 | 26 | 0.55 | 7.1 | 92% | 99% | 11% | 103% |
| `burst` | 9.83 | 34 | 0.63 | 7.9 | 102% | 104% | 122% | 105% |

## Drawn sites

Each site is a simulated warehouse with its own drawn fleet, boards, model and faults. Cells are ratios to the better of 0.1.0 and 0.2.0 on that site, as geometric means and at worst.
Both waits have 5 s added. The scheduler was tuned on sites 1 to 120. Of 241 to 360, only one site was ever studied.

| sites | metres | at the worst site | sites under 0.97 | wait | at its worst site |
| --- | --- | --- | --- | --- | --- |
| 1 to 120 | 1.03 | 0.69 | 15 | 0.90 | 1.32 |
| 241 to 360 | 1.02 | 0.79 | 13 | 0.93 | 1.49 |

## Failover

In `scenarios/failover.toml`, the relay that steers 100 robots is killed, paused, cut from its robots and cut from its servers. A robot's gap is its longest time without a lease in the next 5 s.
Each run counts with the worst of its four faults, and cells go from the best of three runs to the worst.
The real runs were alone on eight cores. [On a busy machine](#on-a-busy-machine), gaps lasted seconds.

|  | gap at p99, ms | longest gap | floor: p99 before the fault | m per server-second | wait, s | jolts a metre | stops in 100 m |
| --- | --- | --- | --- | --- | --- | --- | --- |
| simulated | 300 to 341 | 320 to 420 | 321 to 400 | 0.273 | 3.3 | 2.9 | 5.2 |
| real | 300 to 360 | 340 to 520 | 321 to 340 | 0.271 | 3.8 | 2.9 | 6.1 |

## Against the last release

Here each node is a process of its own, on a 32-core AMD EPYC virtual machine that ran one fleet at a time. Commit 736f6384 ran alternately with the preview, b9fe3438, three times for 30 s.
Metres are the median run's, and each range takes in all three. A wait of 30 s means that some robot never made a metre. `uneven` ends before its shift arrives.
Short runs differ from those above, since every robot begins by turning round.

| workload | ceiling |  | m per server-second | wait, s | jolts a metre | stops in 100 m | pool busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `empty` | 0.31 | **Leash** | 0.233 (0.231 to 0.235) | 17 to 18 | 4.5 to 4.7 | 96 to 100 | 98% |
|  |  | b9fe3438 | 0.234 (0.233 to 0.235) | 16 | 4.5 to 4.7 | 96 to 100 | 98% |
| `strict-board` | 0.156 | **Leash** | 0.0757 (0.0737 to 0.0763) | 30 | 7.1 to 7.5 | 178 to 208 | 97% |
|  |  | b9fe3438 | 0.0729 (0.0728 to 0.0751) | 30 | 7.1 to 7.6 | 193 to 225 | 97% |
| `uneven` |  | **Leash** | 0.294 (0.294 to 0.299) | 16 | 3.8 to 3.9 | 37 to 41 | 97% |
|  |  | b9fe3438 | 0.296 (0.295 to 0.298) | 15 to 16 | 3.7 to 3.9 | 39 to 41 | 97% |
| `batching` | 18.8 | **Leash** | 11.9 (11.7 to 12.0) | 10 to 11 | 3.3 to 3.5 | 29 to 31 | 93% |
|  |  | b9fe3438 | 14.2 (13.7 to 14.3) | 8.1 to 8.7 | 3.1 | 18 to 20 | 95% |

On `batching`, the median run drives 16% less far. Every batch ends with [a known row](../docs/batching.md), where b9fe3438 had one in a batch of every 16.
One of Leash's `strict-board` runs broke P4, by one skipped tick of one robot. The cause is not known. The cores waited 11 s for their host during that round of eight runs, and under 6 s in each other round.

## Against the peers

These are real runs on the same kind of machine, and each row is one run. Two fleets of 400 and two small ones ran at a time, each on its own cores.

The peers have Leash's own robots, guard, log and model, behind one HAProxy 2.6 with no TLS. Each was [tuned](peers.md) for each workload, where Leash has its defaults on all.

| peer | a robot sends |
| --- | --- |
| HAProxy | at a fixed rate. HAProxy drops what has queued too long. |
| with a rota | only in its own part of a fixed cycle |
| with asked turns | for a fixed time, if HAProxy has room for its first request. Otherwise the robot backs off. |

In `link-N`, 40 robots with three cameras and an expiry of 1,500 ms send to 20 servers through one token bucket of N Mbit/s. Their ceiling is full speed, or all that the link's frames could drive.
`far-pool` is `b-rtt-060`, and `far-furthest` is the same with [`ride = "furthest"`](../docs/pacing.md).
After the warm-up, `empty` lasts 54 s, `strict-board` 72, `uneven` 150, `batching` 36, links 40 and far pools 45. A wait of that length means that some robot never made a metre.

| workload | ceiling |  | m per server-second | wait, s | jolts a metre | stops in 100 m | pool busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `empty` | 0.31 | **Leash** | 0.236 | 18 | 4.7 | 102 | 97% |
|  |  | HAProxy | 0.0528 | 54 | 39 | 4,194 | 100% |
|  |  | HAProxy with a rota | 0.249 | 32 | 4.2 | 74 | 96% |
|  |  | HAProxy with asked turns | 0.253 | 54 | 3.8 | 38 | 93% |
| `strict-board` | 0.156 | **Leash** | 0.0857 | 43 | 7.1 | 206 | 95% |
|  |  | HAProxy | 0.00883 | 72 | 104 | 23,430 | 99% |
|  |  | HAProxy with a rota | 0.0846 | 72 | 7.5 | 216 | 97% |
|  |  | HAProxy with asked turns | 0.0903 | 72 | 7.2 | 154 | 96% |
| `uneven` |  | **Leash** | 0.260 | 20 | 4.0 | 58 | 91% |
|  |  | HAProxy | 0.0887 | 125 | 20 | 1,992 | 95% |
|  |  | HAProxy with a rota | 0.224 | 54 | 3.6 | 102 | 86% |
|  |  | HAProxy with asked turns | 0.233 | 68 | 3.4 | 76 | 88% |
| `batching` | 18.8 | **Leash** | 11.3 | 11 | 3.3 | 32 | 92% |
|  |  | HAProxy | 9.43 | 13 | 3.4 | 249 | 99% |
|  |  | HAProxy with a rota | 13.3 | 12 | 2.0 | 25 | 99% |
|  |  | HAProxy with asked turns | 13.0 | 31 | 1.6 | 17 | 97% |
| `link-1000` | 2.0 | **Leash** | 1.86 | 3.4 | 0.07 | 1.0 | 91% |
| `link-58` | 2.0 | **Leash** | 1.76 | 5.2 | 0.18 | 8.2 | 88% |
|  |  | HAProxy | 1.81 | 4.2 | 0.09 | 4.5 | 84% |
|  |  | HAProxy with a rota | 1.79 | 4.5 | 0.12 | 7.8 | 95% |
| `link-24` | 1.5 | **Leash** | 0.724 | 13 | 0.80 | 25 | 33% |
|  |  | HAProxy | 0.868 | 8.6 | 1.2 | 116 | 43% |
|  |  | HAProxy with a rota | 0.888 | 8.7 | 1.0 | 38 | 46% |
| `far-pool` | 12.4 | **Leash** | 10.8 | 4.5 | 2.9 | 2.9 | 94% |
|  |  | HAProxy | 11.7 | 3.6 | 2.3 | 1.2 | 100% |
|  |  | HAProxy with a rota | 11.1 | 4.2 | 2.4 | 8.2 | 100% |
| `far-furthest` | 12.4 | **Leash** | 10.7 | 4.2 | 2.9 | 4.0 | 94% |

## Where Leash loses

These rivals' median runs drove over 1% further than Leash's, or waited a tenth less.

| workload | rival | its metres against Leash's | its wait, s | Leash's wait, s |
| --- | --- | --- | --- | --- |
| `empty` | HAProxy with a rota | +6% | 32 | 18 |
| `empty` | HAProxy with asked turns | +7% | 54 | 18 |
| `strict-board` | HAProxy with asked turns | +5% | 72 | 43 |
| `batching` | HAProxy with a rota | +17% | 12 | 11 |
| `batching` | HAProxy with asked turns | +15% | 31 | 11 |
| `batching` | b9fe3438 | +19% | 8.3 | 10 |
| `link-58` | HAProxy | +3% | 4.2 | 5.2 |
| `link-58` | HAProxy with a rota | +2% | 4.5 | 5.2 |
| `link-24` | HAProxy | +20% | 8.6 | 13 |
| `link-24` | HAProxy with a rota | +23% | 8.7 | 13 |
| `far-pool` | HAProxy | +9% | 3.6 | 4.5 |
| `far-pool` | HAProxy with a rota | +3% | 4.2 | 4.5 |

- On `batching` and the far pool, Leash spends a row of each batch on the known row. The peers check no batch.
- On the links, Leash must find the link's rate, which the peers were tuned to.
- On `empty` and `strict-board`, turns match or pass Leash's metres, but robots wait far longer, and some never make a metre.

## On a busy machine

Of 412 audited runs, these broke a promise: haproxy on `far-pool` (peers, seed 77104); leash on `failover` (crowded, seed 77104); turns on `uneven` (peers, seed 77104); haproxy on `uneven` (peers, seed 77104); leash on `strict-board` (b9fe3438, seed 77102).
Those were the first four runs against the peers, which began together. All broke P4, and each finding that was read is a tick skipped 18.6 to 18.7 s into its run. That suggests one stall of the whole machine.
The run of `failover` had four cores for its 100 robots and 160 servers. Its gap was 4.6 s at p99 and 5.0 s at worst, and up to 2.2 s at p99 before a fault.

That count leaves out an earlier try at the peers and `failover`, of commit 505061d9, which the table keeps as `starved`. The virtual machine's cores waited for their host for 29% of the time, and most fleets barely drove.
Eight of Leash's 12 runs broke P4, as did nine of the peers' 18. No other promise broke. In each finding that was read, a robot's loop did not start in time.

The records of all these runs were lost with their machines, so the causes are likely, and not proved.
