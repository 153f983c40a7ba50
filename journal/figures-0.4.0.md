# Figures from 0.3.0 until just before 0.5.0

Area: figures. Status: history.

These runs were not repeated when [the performance page](../docs/performance.md) came to be made from one commit. Unless a row says otherwise, the fleet is 400 robots, 200 servers of a 350 ms model and
4 relays, at expiry 500.

## The scheduler's targets

From `bench/pacing.py --seeds 1,2,3` at c2f6cdd: means of three seeds, or of ten for `canary`. None broke a promise.

| row | figure | target, if missed |
| --- | --- | --- |
| `empty` and `strict-board`, with an [eased stop](../docs/promises.md#the-eased-stop) of 0.15 m | 0.237; 17 s; 1.6, and 0.121; 46 s; 1.6 | 1.5 jolts on `empty` |
| `uneven` | 0.254; 17 s; 1.15 times turns by timer | 1.3 times |
| `expiry-1000` | 1.52; 0.58 jolts a metre | |
| `long-expiry` (1,500 ms), on 200 and 140 servers | `fresh_share` 0.98 and 0.97 | |
| `batch-long-expiry`: 4 servers of the 72 ms model, at 1,500 ms | 32.2; 17 s | 16 s |
| `batch-dynamic`: the model's own batcher | 11.1; 13 s | |
| `batch-empty`, `batch-uneven`: a 350 ms model has no time to batch | 99.8 and 99.4% of the metres without batches | |
| `failover`: a relay is killed, paused, or cut from robots or servers | without a lease for 294, 294, 307 and 267 ms at p99 | |
| `takeover`, `outage-*`: one relay fails, or all return | 90% of the pace within 2 s, and 4 s | |
| a relay is slow, half cut off or lossy | 100, 98 and 96% of the metres with that relay dead | |
| `late-*`: a third of the robots cannot be served | the rest keep 99% of their metres | |
| slow, wrong or useless servers | 99% of the metres without them | |
| `lossy` (2% of packets); `in-step` cameras | 100%; 87% of `empty` | |
| `mixed-boards`; `weights` | server time within 3%; 10% of the weights | |
| `canary*`: a few pinned robots | 0.78 to 1.9 times the others' speed (worst seed 0.70); waits under 20 s (24 s) | 0.8 |
| `sweep-*`: one more server, or a later expiry | a loss of 2% at most | |
| `oversized` | 1.3 times HAProxy's server time | 1.2 |
| `hard-*`, against the better earlier release | 0.93 to 1.25 times the metres; 0.30 to 1.28 times the wait | `canary-short`: 0.976; 1.25 |

## Real processes

`leash run` ran one fleet at a time on an idle 32-core AMD EPYC virtual machine, alternately with 0.3.0, on seeds 951 to 953.
Runs lasted 35 s (`uneven`: 60 s), so they differ from those above. No promise was broken, and no tick missed. Cells are metres per
server-second (wait), from the worst run to the best.

| | 823bb3a | 0.3.0 | change in the median |
| --- | --- | --- | --- |
| `empty` | 0.219 to 0.220 (17 s) | 0.226 to 0.228 (17 s) | -3% |
| `strict-board` | 0.064 to 0.066 (35 s or more) | 0.088 to 0.089 (33 s) | -27% |
| `uneven` | 0.269 to 0.271 (17 s) | 0.276 to 0.280 (17 s) | -2% |
| `batching` | 11.0 to 12.0 (11 s) | 13.7 to 14.4 (7 s) | -20% |

That is the cost of [slack in the ticks](slack.md) and of [the known row](known-row.md). At 5557361 real
runs were 1 to 3% under the simulator, and the steering relay took 42 to 54% of a core. In shorter runs, d2d54f3, which
has no turns, drove 0.029, 0.007 and 0.10 on the first three. A busy machine loses more: with
[four fleets at once](final-figures.md#counting-four-fleets-at-once), an earlier commit showed no gain over 0.2.0.

## On 74 machines

`scenarios/scale-10000-shift.toml` ran 10,000 robots on 74 virtual machines, alternately with 0.1.0, from seed 91.

| | m per server-second | wait, s | pace in the third second after the kill | P4 findings in each run of 74 million commands |
| --- | --- | --- | --- | --- |
| 5557361 | 0.205, 0.200, 0.210 | 24, 40, 27 | 93, 89, 92% | 0, 0, **1** |
| 0.1.0 | 0.202, 0.211 | 57, 54 | 87, 95% | not judged in real time |

The aim was 1.03 times 0.1.0's metres. The finding is a command that came 0.03 ms too soon, under
[earlier rules](slack.md) for late commands. This fleet has not run again.

## Servers for a whole fleet

These servers give a `fresh_share` of 0.95 to 400 boards like those of `strict-board.toml`, with a 35 ms camera, a 10 ms disk and a jittery radio.

| model | expiry 500 | with batches | expiry 1,500 | with batches |
| --- | --- | --- | --- | --- |
| 350 ms | not reached: 200 give 0.07, and 3,000 give 0.78 | no time to batch | 204; 166 give 0.93 | 204 |
| 150 ms | 258 | 175 | 53 | 23 |
| 72 ms | 96 | 38 | 23 | 6 |

Each is the first size that was enough, in steps of 5 to 10% from what 0.3.0 needed. They are of 7f087db, with `leash sim scenarios/batching.toml`
for 60 s, seed 101, other `median_ms`, and `tail_from_ms` in proportion. Batches are of up to 16, at `batch_cost` 0.13. The share
does not rise evenly with the pool, so allow a tenth more.

## Faults of the whole region

These faults struck the whole region for 10 s, on seed 4201 and a build from just before 70bbb6b0. Shares are of the same run with no fault. Faults of different sites
shared a run. In `burst`, each site reserves three quarters of its share, and a site of 1,000 has four times its robots for 16 s.

| fault | the fleet's least pace from second 3 | the struck site's metres | other sites' | longest wait, s | pace 5 s after its end |
| --- | --- | --- | --- | --- | --- |
| `zone` | 83% | | | 9.0 | 97% |
| `cloud` | 95% | | | 7.7 | 99% |
| `line` | | 34%, or 14 m/s for each of its own GPUs | 100% | 13.7 | 103% |
| `thin-line` | | 70%, on 68% of its usual traffic | 100% | 6.9 | 103% |
| `radios` | | 12% | 99.6% | 16.0 | 105% |
| `relays` | | 0% | 99.6% | 13.4 | 105% |
| `burst` | | 182% | 99.8% | 11.9 | |

The tenth's small sites take more of its pool. It keeps 80 to 87% of its pace in `zone`, and 90 to 96% in `cloud`.

## An overloaded relay

Three runs each of `relay_load` on an idle EPYC, shortly before 0.5.0, without huge pages and with a throttle from 70% busy.

| robots | further options | CPU, % of a core | time in the relay, median and p99, ms | robots on a plan | memory, MB |
| --- | --- | --- | --- | --- | --- |
| 1,500 | `--servers 150 --median-ms 72 --batch 16` | 80–85 | 0.9–1.7, 22–67 | 1,108–1,460 | 180 |
| 4,500, three times the limit | `--servers 450 --median-ms 72 --batch 16` | 85–90 | 0.9–1.1, 38–81 | 1,071–1,449 | 390 |
| 400, on an eighth of a core | `--servers 40 --median-ms 72 --batch 16 --busy-loops 7` | 12.5 | 25–32, 120–150 | 98–185 | 60 |

With `--frame-kb 240`, on a busy Xeon and at real-time priority, 1,200 robots had 83 to 126 on a plan, where 600 had 92.
