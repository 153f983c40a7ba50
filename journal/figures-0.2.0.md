# The figures of 0.2.0

Area: figures. Status: history.

These stood in the manual of that release, and came from nine commits.
[docs/performance.md](../docs/performance.md) has the present ones.

The number is metres of route for each provisioned server-second. A wait is the longest that any robot
took to advance a metre. Unless a row says otherwise, the fleet is 400 robots, 200 servers of a 350 ms
model and 4 relays, at expiry 500. Every run was audited, and none broke a promise.

| method | command | what ran |
| --- | --- | --- |
| real | `bench/pacing.py --command run ROW` | Each node as its own process, on a 32-core AMD EPYC virtual machine. Four fleets ran side by side, each held to its own 8 cores by `taskset`. |
| simulated | `bench/pacing.py --seeds 101,102,103` | The mean of three seeds. The targets are in `bench/targets.py`. |

Figures are of commit d71d3d6 unless another is named. [final-figures.md](final-figures.md) has every run.
At expiry 500 each millisecond between capture and motor costs 1 to 2% of the metres, so a busy
machine reads low. One fleet takes about five cores.

## Against earlier commits

Real, run alternately, three seeds each: the median and range of metres per server-second, then the range of waits.

| scenario | first release, 38bda4f | d71d3d6 |
| --- | --- | --- |
| `empty` | 0.218 (0.203 to 0.223); 16 to 20 s | 0.219 (0.205 to 0.223); 18 to 54 s |
| `strict-board` | 0.075 (0.067 to 0.077); 45 to 65 s | 0.094 (0.083 to 0.095); 44 to 62 s |
| `uneven` | 0.242 (0.232 to 0.244); 31 to 37 s | 0.251 (0.235 to 0.252); 22 to 29 s |

Only `strict-board`'s metres and `uneven`'s waits are clearly better. The longest wait on `empty` is worse at d71d3d6.
[It was measured again](#the-longest-wait-on-empty) at a later commit.

The next runs last 50 s, so 50 s is the longest wait that they can show. `uneven`'s events come three times as early.

| scenario | even pacing, d2d54f3 | 74303d7 |
| --- | --- | --- |
| `empty` | 0.031 (0.030 to 0.034); 50 s | 0.215 (0.194 to 0.217); 17 to 50 s |
| `strict-board` | 0.007 (0.007 to 0.008); 50 s | 0.090 (0.082 to 0.091); 45 to 50 s |
| `uneven` | 0.054 (0.049 to 0.059); 50 s | 0.229 (0.223 to 0.229); 25 s |

### The longest wait on `empty`

At 6a03241 it was 16.7 to 17.9 s in twelve real runs, of which five met the target of 17 s. That commit has a robot
keep timing its disk after a spell of slow syncs, and c55c6ce does not. The two ran alternately, four fleets at once, with
`leash run` on a scenario of only `seed` (401 to 412), `warmup_s = 10` and `duration_s = 50`.

| commit | m per server-second, median (range) | longest wait |
| --- | --- | --- |
| c55c6ce | 0.214 (0.211 to 0.217) | 16.5 to 18.3 s in eleven runs, and 25.7 s in one |
| 6a03241 | 0.215 (0.210 to 0.218) | 16.7 to 17.9 s |

**These runs do not show that long waits are gone.** Three of the six runs at d71d3d6 and 74303d7 above had waits of 27, 50
and 54 s, on a host that held the machine up more. Slow syncs are their inferred cause. Here only one run without the
change had a long wait, which is too few to tell the commits apart.

### Where a real board's gain comes from

It comes from the robot, and not from the scheduler. These are simulated runs of `strict-board`, from
[the study of its milliseconds](milliseconds.md), in metres per server-second.

| | the scheduler of 38bda4f | value and price |
| --- | --- | --- |
| no tick waits for a sync | 0.082 | 0.078 |
| a tick may wait 10 ms, as it does today | 0.104 | 0.100 |

## The eased stop

It is off by default, and no other table uses it. Real figures here are one run each.

| | m per server-second | wait, s | jolts a metre | `unleased_share` |
| --- | --- | --- | --- | --- |
| `empty`, simulated | 0.227 | 16.7 | 5.8 | |
| with `stop_within_m = 0.15` | 0.301 | 15.3 | 1.05 | 0.22 |
| the same, real, on a host that held it up | 0.252 | 26.1 | 1.13 | 0.24 |
| `strict-board`, simulated | 0.100 | 41.5 | 8.3 | |
| with `stop_within_m = 0.15` | 0.137 | 26.0 | 1.26 | 0.30 |
| the same, real | 0.135 | 29.3 | 1.26 | 0.30 |

The simulated runs meet their targets. Real runs miss these: 0.225 and 17 s on `empty`, 44 s on `strict-board`,
and, with the eased stop, 0.285 and 16 s on the first and 28 s on the second.

## Against the peers

Each peer has the guard, physics and fake model, on real sockets, and was [tuned](peers.md) for each
workload. `bench/peers/compare.py` runs them, once each, into `bench/results/peers.csv`. **All of this table was
measured with the first release's robot code** (38bda4f or just before), whose ticks do not wait for a sync.
Compare it with the figures above, and with `long-expiry` and `real-board` below.

| | `empty`: m per server-second (wait) | `uneven`: metres (wait) | expiry 1,500: `fresh_share` | `real-board`: stops per 100 m (metres) |
| --- | --- | --- | --- | --- |
| two robots pinned to each server, 1 Hz | 0.029 | 616 | 0.942 | 14.5 (34,200) |
| round robin, 1 Hz | 0.013 | 476 | 0.465 | 25.0 (14,600) |
| HAProxy, 1 Hz | 0.029 | 980 | 0.968 | 13.2 (39,000) |
| HAProxy at its best rate and queue timeout | 0.056 (117 s) | 2,233 (112 s) | 0.974 | 15.2 (39,500) |
| HAProxy, robots taking turns by timer, tuned for `empty` | 0.233 (35 s) | 5,282 (51 s) | 0.234 | 25.6 (10,000) |
| the same, tuned for each workload | the same | 6,413 (58 s) | 0.944 | 22.8 (36,800) |

In real runs Leash drives about four times as far as tuned HAProxy on `empty`, and at least 2.6 times on `uneven`
(HAProxy's best run while being tuned was 2,856 m). Timed turns drive 6% further than Leash on `empty`; no cycle
that was tried kept their waits under 35 s. On `uneven` Leash drives 1.17 times as far as they do.

In the simulator, a `max_wait_s` of 30 gives 0.260 m per
server-second. One of 10 or less costs 6% of the metres and shortens no wait, since each turn lasts for a metre.

## Uneven fleets and faults

Simulated.

| row | figure | target |
| --- | --- | --- |
| `uneven` | 1.21 times the metres of timed turns; wait 22 s | 1.3: **missed** |
| `slow-relay`, `half-cut-relay`, `lossy-relay` | 99, 100 and 99% of the metres with that relay dead; waits of 17 to 18 s | 95%; 5 s more at most |
| `late-camera`, `late-radio`, `late-disk`, `late-model` | Healthy robots keep 99, 100, 100 and 97% of their metres | 95% |
| `mixed-boards` | Server time is within 6% of the weights; wait 33 s | 10%; 45 s |
| `canary` | Pinned robots have 82% of the others' speed (75 to 93% by seed); wait 35 s | 80%; 25 s: **wait missed** |
| `useless-servers` | 101% of the metres without them; they add 6% of their time in work | 99%; 10% |
| `sweep-servers-1.5` | One more server costs nothing in the mean, and 5% in one seed | 3% |
| `sweep-servers-0.4` | With `max_accel = 0.4` it can cost 9% in the mean, and 32 to 49% in single seeds | 3%: **missed** |
| `sweep-expiry-*` | A later expiry costs 0.7% at most in the mean, and 3.4% in one seed | 3% |
| `expiry-1000` | 1.504 m per server-second; 0.67 jolts a metre | 1.5; 0.7 |
| `ample` | 0.14 jolts a metre | 0.15 |
| `oversized` | 1.23 times the server time of HAProxy (measured at da568bd) | 1.2: **missed** |
| `outage-*` | At 90% of the pace 1 s after the relays return, in the mean. Two runs of nine take 11 and 12 s to stay there | 5 s |
| `in-step` | 92% of the metres of `empty` | 90% |
| `lossy` | 100% of the metres of `empty`, with 2% of packets lost | 96% |
| `slow-servers`, `wrong-servers` | 100% of the metres of `pool-180`, which lacks the bad tenth | 96% |
| `failover` | Time without a lease, at p99 over the failed relay's robots: killed 240 ms, paused 267, cut from its robots 240, from its servers 280 | |
| `long-expiry`, `long-expiry-140` | `fresh_share` 0.982, and 0.966 on 140 servers | |
| `real-board` | 6.1 stops per 100 m; 43,400 m | |
| `weights` | Each group's server time is within 4% of its weight | |

In two real runs of 50 s each at 74303d7, a slow relay left 98 and 94% of the metres with that relay dead, with
waits of 18 and 41 s. A half-cut relay left 100 and 90%, with 18 and 21 s. The host held up both worse runs, which miss the target.

## Batching

These figures are for fast models only. **A 350 ms model has no time to batch at expiry 500, and gains nothing.**
Given `batch = 16`, `empty`, `strict-board`, `uneven`, `real-board` and `ample` drive 99 to 100% as far as without.

`batching` is 400 real boards on 15 servers of a 72 ms model. These are real runs, one each, in metres per
server-second (wait). The peers have a tuned dynamic batcher on each server, and ran at f571e64 and 8aa0f43.

| `batch_cost` | 0.13 | 0.26 | 0.47 |
| --- | --- | --- | --- |
| **Leash** | **12.8** (12 s) | **6.95** (18 s, held up by the host) | **4.54** (14 s) |
| HAProxy | 9.31 (15 s) | 4.14 (28 s) | 2.54 (43 s) |
| timed turns | 13.1 (12 s) | 7.40 (15 s) | 4.42 (30 s) |

That is 1.4, 1.7 and 1.8 times HAProxy's metres, and 0.94 to 1.03 times those of timed turns. The wait at 0.26 misses its 16 s.

| row | figure | target |
| --- | --- | --- |
| `batch-long-expiry`, real | 34.9 m per server-second at expiry 1,500 on 4 servers; wait 19 s | 35; 16 s: **both missed** |
| `batch-40-servers`, simulated | `fresh_share` 0.976 | 0.95 |
| `batch-dynamic`, simulated | 9.9 m per server-second (8.1 to 10.8 by seed) through the model's own batcher | |
| `batch-serial-model`, simulated | `slots = 8` on a serial model drives 97% as far as `slots = 1` | 90% |
| `batch-mixed`, simulated | 2.2 times the metres, once 7 servers of 15 batch | 0.98 |

## Servers for a whole fleet

The servers that give 400 real boards a `fresh_share` of 0.95, found to 3% by bisection: `leash sim` on `batching` for 60 s, with seed 101,
other `median_ms`, and `tail_from_ms` in proportion. Batches are of up to 16, at `batch_cost` 0.13.

| model | expiry 500 | with batches | expiry 1,500 | with batches |
| --- | --- | --- | --- | --- |
| 350 ms | not reached: 3,000 give 0.83 | | 159 | |
| 150 ms | 249 | 125 | 52 | 17 |
| 72 ms | 96 | 33 | 24 | 7 |
