# The finished system against the baseline

Commit 35de240 and the tag `baseline` ran alternately, as real processes, on an otherwise idle 32-core
machine, with seeds that nothing had been tuned to. No run broke a promise or missed a tick.

| scenario | seed | baseline | finished |
| --- | --- | --- | --- |
| `empty`, m per server-second (longest wait) | 31 | 0.034 (106 s) | 0.218 (17.9 s) |
| | 32 | 0.019 (120 s) | 0.217 (17.5 s) |
| | 33 | 0.040 (89 s) | 0.211 (18.3 s) |
| `uneven`, metres (longest wait) | 31 | 1,429 (128 s) | 7,287 (38.5 s) |
| | 32 | 1,574 (110 s) | 7,313 (35.3 s) |
| | 33 | 2,199 (110 s) | 7,288 (32.5 s) |

Four fleets ran at once, to save time, and that was too many. They took 15 to 23 cores, and the
machine's host held the baseline's first two runs up most. Its fair figures are those of seed 33, so
the gain is 5.3 times on `empty` and 3.3 on `uneven`, and not the 4.6 of the medians.

## The fleets that ran beside them

All are the finished system.

| scenario | seed | result | beside |
| --- | --- | --- | --- |
| `in-step` | 31, 32 | 0.169, 0.179 | the baseline's runs 31 (held up) and 33 |
| `lossy` | 31 | 0.198 | baseline 31 (held up) |
| `real-board` | 31, 32 | 12.9 stops and 33,277 m; 7.0 and 42,939 | baseline 32 (held up most); finished 33 |
| `long-expiry`, `long-expiry-140` | 31 | `fresh_share` 0.979, 0.965 | finished 33, 31 |
| `failover` | 31 | 180, 260, 280, 300 ms | baseline 33 |
| `rolling-restart` | 31 | 0.211 | finished 32 |
| `relay-outage` | 31 | 46 m/s before; 5, 23, 43, 37, 37, 41 in the seconds after | finished 32 |
| `empty` through openpi | 31 | 0.199 | finished 31 |
| `empty` through KServe | 31 | 0.163 | baseline 32 (held up most) |

## One fleet on each of 22 machines of 8 cores

Commit 25e549b, seed 21 unless given. Three machines were badly held up by their hosts: 99.9% of their
ticks took 10 to 19 ms to start, and the bare timer was as late. No run broke a promise.

| scenario | result |
| --- | --- |
| `empty`, three runs (the last with seed 22) | 0.203 (18.0 s), 0.224 (17.3 s), 0.220 (17.9 s) |
| `uneven` | 7,445 m |
| `real-board` | 7.0 stops, 43,009 m |
| `long-expiry` | `fresh_share` 0.982 |
| `pool-180`, `slow-servers`, `wrong-servers` | 4,551, 4,603, 4,583 m |
| `rolling-restart` | 0.213 |
| `failover`, seeds 21 and 22 | 201, 240, 280, 260 ms; 260, 280, 220, 280 ms |
| `empty` through openpi, and KServe | 0.206, 0.172 |
| HAProxy with TLS | 0.054, and 58.8 ms of its CPU for each metre against Leash's 16.0 |
| held up: `lossy`, `in-step`, `long-expiry-140` | 0.031, 0.089, `fresh_share` 0.877 |

## On the shared machine

Earlier commits, seed 21, with other work running: `failover` 240, 220, 300, 300 ms; `in-step` 0.188;
`long-expiry-140` 0.966; `pool-180` 4,392 m and `slow-servers` 4,450 m; and `long-expiry` 0.923, beside
1,800 other processes.

Commit bfbc122, seed 41, one at a time and ahead of other work: `empty` 0.221 (17.4 s), `in-step` 0.189,
`lossy` 0.222.

One run of 400 robots on six cores, with 24 busy loops beside them, reported 20 broken promises. Its
records were deleted before they were read, and six more such runs broke none. The likely cause is in
[stalls.md](stalls.md).

## With strides

Alternately with the first release (cac81e2), one fleet at a time on an idle 32-core machine, at commits
24c5be4 and 01430b3. Both precede the charge for overtaking, which costs 0.8% in the simulator.

| scenario | seeds | first release | with strides |
| --- | --- | --- | --- |
| `empty`, m per server-second | 101 to 103 | 0.2263, 0.2243, 0.2262 | 0.2283, 0.2259, 0.2285 |
| the same with a model of 320 ms, for 40 s | 201 to 203 | 0.3461, 0.3461, 0.3456 | 0.3870, 0.3873, 0.3880 |
| `in-step` | 201 to 203 | | 0.2004, 0.1982, 0.2007 |
| `uneven`, metres (longest wait) | 201 to 203 | | 7,474 (32 s), 7,456 (30 s), 7,445 (31 s) |

On 12 cores of a shared machine, once each, at c96159d or just before, with seed 51 or 52: `empty` 0.224,
`in-step` 0.194, `uneven` 7,322 m (39 s), `lossy` 0.222, `weights` 0.235, `rolling-restart` 0.218 (a wait of
18.6 s), `real-board` 6.7 stops, `long-expiry` 0.982, `pool-180` 4,679 m, `slow-servers` 4,629 m,
`wrong-servers` 4,634 m, and `failover` 260, 220, 220 and 340 ms. No run broke a promise.

At 79f5d51, with the charge, seed 301, on a machine whose host held it up now and then (100 to 190 missed
ticks a run, each beside a late bare timer): `empty` 0.2235 with 6.7% wasted, through openpi 0.2182, and through
KServe 0.2179. `relay-outage` ran at 13, 58, 82, 90 and 93% in the seconds after, with a longest wait of 33 s.
