# The final figures

Area: figures. Status: history.

The sections up to "With value and price" are of the first release. That one and the next have the runs behind
[the figures of 0.2.0](figures-0.2.0.md), and the last is of 0.3.0.

## The first release against the baseline

Commit 35de240 and the baseline, d2d54f3, ran alternately, as real processes, on an otherwise idle 32-core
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

## Other figures of the first release

These were not measured again. `empty` wasted 6.7% of its work. `bad-wifi` had a `fresh_share` of 0.967. In
`failover-long-expiry`, 1, 0, 2 and 2 of about 100 robots stopped under the four faults. `rolling-restart` cost 3% of
the metres, of which 1.7% was the servers' time down. A relay that joined had its share in about 5 s. In `empty`, a plan
took 5.2 ms from capture to model, 349.6 in it, 0.2 to the relay and 14.7 to the motor, which left 130.3 to drive.

## With value and price

Real processes on a 32-core machine that ran nothing else, four fleets at once, each on its own 8 cores. The commits ran
alternately, with no warm-up round, and no run was repeated or left out. None broke a promise. Cells are metres per
server-second (longest wait, s). "Held" is the seconds for which the machine's cores waited for its host's, summed.

At full length. The fourth fleet is always d71d3d6, with the round's seed.

| commit | seed | held | `empty` | `strict-board` | `uneven` | missed ticks | the fourth fleet |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 38bda4f | 101 | 169 | 0.2026 (20.0) | 0.0672 (64.6) | 0.2322 (35.3) | 53, 0, 1 | `eased-empty` 0.2521 (26.1) |
| d71d3d6 | 101 | 38 | 0.2227 (17.5) | 0.0953 (44.1) | 0.2524 (22.3) | none | `eased-strict-board` 0.1347 (29.3) |
| 38bda4f | 102 | 8 | 0.2228 (16.5) | 0.0770 (45.0) | 0.2421 (36.9) | none | `batching` 12.82 (11.7) |
| d71d3d6 | 102 | 91 | 0.2054 (27.5) | 0.0834 (62.1) | 0.2350 (28.6) | 18, 0, 0 | at `batch_cost` 0.26, 6.95 (18.5) |
| 38bda4f | 103 | 105 | 0.2178 (18.0) | 0.0750 (48.4) | 0.2439 (30.9) | none | at 0.47, 4.54 (13.8) |
| d71d3d6 | 103 | 18 | 0.2188 (54.4) | 0.0936 (60.6) | 0.2511 (24.0) | none | `batch-long-expiry` 34.90 (19.2) |

For 50 s, with `uneven`'s shift at 17 s and its servers down from 33 to 43 s. No tick was missed. The fourth fleet is
`empty` at 74303d7 with a fault on one relay from 10 s, with seed 201 in the first three rounds and 202 in the rest.

| commit | seed | held | `empty` | `strict-board` | `uneven` | the fourth fleet |
| --- | --- | --- | --- | --- | --- | --- |
| d2d54f3 | 201 | 11 | 0.0339 (50) | 0.0081 (50) | 0.0586 (50) | slow 0.2129 (17.9) |
| 74303d7 | 201 | 2 | 0.2174 (17.1) | 0.0898 (44.6) | 0.2290 (24.6) | dead 0.2179 (16.8) |
| d2d54f3 | 202 | 40 | 0.0299 (50) | 0.0067 (50) | 0.0491 (50) | half cut 0.1968 (21.1) |
| 74303d7 | 202 | 27 | 0.1941 (50) | 0.0817 (50) | 0.2231 (25.4) | slow 0.1993 (41.4) |
| d2d54f3 | 203 | 8 | 0.0315 (50) | 0.0072 (50) | 0.0543 (50) | dead 0.2125 (17.0) |
| 74303d7 | 203 | 3 | 0.2154 (17.0) | 0.0905 (50) | 0.2285 (24.8) | half cut 0.2115 (17.6) |

We expected real runs to follow the simulator's waits. They do not: `empty` had 27, 50 and 54 s, and the slow relay 41 s.
In the short runs `wait_p99_s` was 19 and 18 s, so only a few robots starved. The scheduler of 38bda4f stayed within 20 s
on `empty` while held up more. A guess is that a stall is blamed on a few robots, which then seldom get a turn to clear
themselves. It is untested: these runs broke no promise, so their records were not kept.

The output of `bench/pacing.py --seeds 101,102,103` at d71d3d6, without the rows for batching peers, which that commit had no figures for:

```
empty               metres_per_server_s                            0.2273  >= 0.225         [0.2278 0.2274 0.2266]
empty               wait_max_s                                       16.7  <= 17            [16.75 16.58 16.78]
empty               jolts_per_m                                     5.809                   [5.772 5.788 5.866]
strict-board        metres_per_server_s                           0.09995  >= 0.08          [0.101 0.1002 0.09859]
strict-board        wait_max_s                                      41.54  <= 44            [43.94 37.97 42.72]
strict-board        jolts_per_m                                     8.319                   [8.199 8.378 8.38]
eased-empty         metres_per_server_s                            0.3014  >= 0.285         [0.302 0.3017 0.3005]
eased-empty         wait_max_s                                      15.32  <= 16            [15.4 15.32 15.24]
eased-empty         jolts_per_m                                     1.047  <= 1.5           [1.039 1.045 1.057]
eased-empty         unleased_share                                 0.2201  <= 0.333         [0.2196 0.2195 0.2212]
eased-strict-board  metres_per_server_s                            0.1367  >= 0.12          [0.1368 0.1369 0.1364]
eased-strict-board  wait_max_s                                      26.03  <= 28            [26.52 25.62 25.95]
eased-strict-board  jolts_per_m                                     1.257  <= 1.8           [1.262 1.254 1.254]
eased-strict-board  unleased_share                                 0.2985  <= 0.333         [0.2978 0.2998 0.2979]
uneven              metres                                           7772                   [7648 7821 7847]
uneven              metres against turns                            1.212  >= 1.3 MISSED    [1.193 1.22 1.224]
uneven              wait_max_s                                      22.14  <= 57.8          [21.16 23.17 22.09]
slow-relay          metres against that relay dead                 0.9935  >= 0.95          [1.003 0.9775 1.001]
slow-relay          wait_max_s                                      17.02  <= 21.9          [17.27 16.77 17.04]
slow-relay          seconds more that its robots stay, mean        0.0856                   [0.058 0.0924 0.1064]
half-cut-relay      metres against that relay dead                 0.9965  >= 0.95          [1 0.9967 0.9928]
half-cut-relay      wait_max_s                                      17.29  <= 22.7          [18.36 16.76 16.76]
half-cut-relay      seconds more that its robots stay, mean          1.84                   [1.83 1.851 1.839]
lossy-relay         metres against that relay dead                 0.9858  >= 0.95          [0.9918 0.9688 0.997]
lossy-relay         wait_max_s                                      17.89  <= 21.9          [17.75 18.1 17.82]
lossy-relay         seconds more that its robots stay, mean         1.595                   [1.619 1.541 1.625]
late-camera         metres against a fleet without them            0.9937  >= 0.95          [0.9951 0.9916 0.9944]
late-radio          metres against a fleet without them            0.9999  >= 0.95          [0.9975 1.002 1]
late-disk           metres against a fleet without them            0.9977  >= 0.95          [0.9973 0.9966 0.9992]
late-model          metres against a fleet without them            0.9706  >= 0.95          [0.9713 0.9688 0.9716]
mixed-boards        server time, off its weight by                0.06044  <= 0.1           [0.06802 0.06011 0.05319]
mixed-boards        wait_max_s                                      33.04  <= 45            [32.8 32.21 34.11]
mixed-boards        metres                                           3968                   [3949 3982 3974]
canary              pinned robots' speed against the rest          0.8234  >= 0.8           [0.9266 0.8077 0.7453]
canary              wait_max_s                                      34.54  <= 25 MISSED     [34.02 33.32 36.28]
useless-servers     metres against the pool without them            1.011  >= 0.99          [1.016 1.002 1.015]
useless-servers     extra work, as a share of their time          0.05938  <= 0.1           [0.04749 0.07129 0.05935]
sweep-servers-1.5   worst loss: servers 9 to 10                  -0.03983  <= 0.03          [-0.01237 -0.04212 0.04975]
sweep-servers-1.5   metres, mean                                    157.3                   [151.1 158.1 162.8]
sweep-servers-0.4   worst loss: servers 11 to 12                  0.08765  <= 0.03 MISSED   [0.317 0.3484 0.494]
sweep-servers-0.4   metres, mean                                    43.68                   [44.98 45.14 40.93]
sweep-expiry-1.5    worst loss: expiry 750 to 800                 -0.1252  <= 0.03          [-0.113 -0.1385 -0.1244]
sweep-expiry-1.5    metres, mean                                     1193                   [1197 1180 1203]
sweep-expiry-0.8    worst loss: expiry 600 to 650                -0.05208  <= 0.03          [-0.009498 -0.04513 -0.08386]
sweep-expiry-0.8    metres, mean                                    975.8                   [972.4 962.1 992.7]
sweep-expiry-0.4    worst loss: expiry 800 to 900                0.006644  <= 0.03          [-0.02208 0.03443 0.006156]
sweep-expiry-0.4    metres, mean                                    631.4                   [626.2 637.2 630.9]
expiry-1000         metres_per_server_s                             1.504  >= 1.5           [1.504 1.507 1.5]
expiry-1000         jolts_per_m                                    0.6661  <= 0.7           [0.6668 0.6645 0.667]
ample               jolts_per_m                                    0.1391  <= 0.15          [0.1449 0.1374 0.135]
ample               metres                                      1.142e+04                   [1.142e+04 1.144e+04 1.14e+04]
ample               pool_busy                                      0.9176                   [0.9172 0.9176 0.918]
oversized           metres                                          763.4                   [765.8 763.6 760.9]
oversized           busy slots                                      131.3                   [135.5 132.1 126.4]
oversized           server time against haproxy                     1.232  <= 1.2 MISSED    [1.271 1.24 1.186]
outage-long-trips   seconds until 90% of the pace                       1  <= 5             [11 2 1]
outage-long-trips   first 10 s against the pace                     0.914                   [0.9013 0.9206 0.9204]
outage-dwelling     seconds until 90% of the pace                       1  <= 5             [12 2 1]
outage-dwelling     first 10 s against the pace                     0.931                   [0.9309 0.8845 0.9784]
outage-busy-pool    seconds until 90% of the pace                       1  <= 5             [1 1 1]
outage-busy-pool    first 10 s against the pace                    0.8869                   [0.8826 0.8875 0.8906]
in-step             metres against empty                           0.9189  >= 0.9           [0.9219 0.922 0.9127]
failover            p99 ms without a lease, killed                  240.2                   [220 240.6 260]
failover            p99 ms without a lease, paused                  266.7                   [240 320 240]
failover            p99 ms without a lease, cut from robots           240                   [220 260 240]
failover            p99 ms without a lease, cut from servers          280                   [260 260 320]
long-expiry         fresh_share                                    0.9822                   [0.9821 0.9821 0.9822]
long-expiry-140     fresh_share                                    0.9663                   [0.9663 0.9664 0.9663]
real-board          metres                                      4.344e+04                   [4.347e+04 4.345e+04 4.341e+04]
real-board          stops_per_100m                                  6.081                   [5.997 5.982 6.264]
weights             server time against weight, heavy              0.9636                   [0.9613 0.9719 0.9576]
weights             server time against weight, light               1.036                   [1.039 1.028 1.042]
lossy               metres against empty                            0.999  >= 0.96          [0.9925 1.004 1]
slow-servers        metres against pool-180                         1.005  >= 0.96          [1.005 1.006 1.003]
wrong-servers       metres against pool-180                         1.001  >= 0.96          [0.993 1.009 1.003]
batch               metres_per_server_s                             13.15  >= 12            [13.3 13.21 12.95]
batch               wait_max_s                                      11.59  <= 16            [12.3 11.06 11.42]
batch-40-servers    fresh_share                                    0.9756  >= 0.95          [0.9734 0.9761 0.9773]
batch-30-servers    fresh_share                                    0.9286                   [0.924 0.9267 0.9351]
batch-long-expiry   metres_per_server_s                              34.6  >= 35 MISSED     [33.66 35.35 34.79]
batch-long-expiry   wait_max_s                                      18.75  <= 16 MISSED     [18.52 18.3 19.44]
batch-dynamic       metres_per_server_s                              9.85                   [10.75 8.064 10.73]
batch-dynamic       wait_max_s                                      13.42                   [12.74 14.72 12.8]
batch-serial-model  metres against slots = 1                       0.9662  >= 0.9           [0.9621 0.9624 0.9747]
batch-mixed         metres against batch = 1                        2.179  >= 0.98          [2.202 2.166 2.168]
batch-empty         metres against batch = 1                        1.001  >= 0.98          [1.003 0.9994 1.001]
batch-strict-board  metres against batch = 1                       0.9907  >= 0.98          [0.9836 0.9801 1.009]
batch-uneven        metres against batch = 1                       0.9951  >= 0.98          [1.011 0.9863 0.9889]
batch-real-board    metres against batch = 1                       0.9997  >= 0.98          [0.9996 0.9993 1]
batch-ample         metres against batch = 1                       0.9978  >= 0.98          [0.9976 0.9975 0.9981]
321 runs, 0 broken promises
```

## The longest wait on `empty`, again

a3c9746 keeps a robot timing its disk after a spell of slow syncs, the inferred cause of the waits of 27 to 54 s
([value-and-price.md](value-and-price.md)). We ran c55c6ce, without it, and 6a03241, with it, alternately, on a 32-core
AMD EPYC machine that ran nothing else. Each round was four `leash run` fleets at once, each on its own 8 cores, of a
scenario with only `seed`, `warmup_s = 10` and `duration_s = 50`. There was no warm-up round, and no run was repeated or
left out. None broke a promise or missed a tick. Cells are metres per server-second (`wait_max_s`, `wait_p99_s`).

| seed | c55c6ce | 6a03241 | held in that round, s |
| --- | --- | --- | --- |
| 401 | 0.2142 (16.76, 16.48) | 0.2135 (17.16, 16.70) | 1.7 and 3.6 |
| 402 | 0.2174 (16.48, 16.22) | 0.2164 (16.73, 16.34) | |
| 403 | 0.2150 (16.86, 16.56) | 0.2148 (16.90, 16.58) | |
| 404 | 0.2114 (16.94, 16.70) | 0.2097 (17.10, 17.03) | |
| 405 | 0.2146 (17.00, 16.52) | 0.2150 (16.70, 16.42) | 1.3 and 1.4 |
| 406 | 0.2131 (17.46, 16.87) | 0.2130 (17.14, 16.58) | |
| 407 | 0.2165 (25.69, 16.46) | 0.2175 (17.44, 16.33) | |
| 408 | 0.2124 (16.96, 16.62) | 0.2112 (17.22, 17.04) | |
| 409 | 0.2141 (16.94, 16.72) | 0.2148 (16.94, 16.63) | 7.2 and 2.5 |
| 410 | 0.2132 (18.28, 17.80) | 0.2145 (17.91, 17.16) | |
| 411 | 0.2105 (17.04, 16.50) | 0.2155 (17.08, 16.46) | |
| 412 | 0.2158 (16.86, 16.34) | 0.2137 (16.95, 16.46) | |

The change cost no metres that these runs can show. They neither confirm nor refute the cause: one long wait in twelve
against none in twelve could be chance. The host was quiet, holding the machine for 1 to 7 s a round against 18 to 91 s in
the rounds with the long waits. Syncs were not examined, and the records were not kept.

## Counting, four fleets at once

`leash run` ran commit 1eac629, just before the last changes to pacing, alternately with 0.2.0. Four fleets ran
side by side, each on 8 cores of a 32-core AMD EPYC virtual machine. Cells are metres per server-second (wait, s)
for seeds 7301 to 7303.

| scenario | 1eac629 | 0.2.0 |
| --- | --- | --- |
| `empty` | 0.170 (30), 0.223 (20), 0.192 (28) | 0.112 (104), 0.199 (31), 0.208 (23) |
| `strict-board` | 0.077 (56), 0.080 (52), 0.097 (37) | 0.030 (120), 0.075 (63), 0.090 (45) |
| `uneven` | 0.205 (21), 0.239 (19), 0.242 (20) | 0.150 (70), 0.227 (25), 0.244 (24) |
| `batching` | 9.9 (18), 12.0 (12), 12.7 (12) | 6.4 (34), 10.5 (17), 12.6 (14) |
| CPU time that the host took away | 1.8, 0.5, 0.1% | 7.7, 1.7, 1.0% |

**These runs show no gain in metres,** since the host held up 0.2.0 more in every pair. They reach only 69 to 96% of
the simulator's metres: at expiry 500 every delay costs, so a busy machine reads low. 1eac629 broke no promise.
In its worst round, 0.2.0 broke promises 35 times. Those printed were all skipped ticks, and the records were lost.

## 0.3.0 against 0.2.0 and the baseline

Real processes, one fleet at a time, alternately, on seeds 951, 952 and 953. Cells are metres per server-second. No
promise was broken. 5557361 missed three ticks, all while the host was held up, and the older commits none.

| | 5557361 | 803864e | simulated (c2f6cdd) | bytes that reach no server: 5557361; 803864e |
| --- | --- | --- | --- | --- |
| `empty`, 35 s | 0.2273, 0.2250, 0.2245 | 0.2100, 0.2103, 0.2116 | 0.2289, 0.2251, 0.2290 | 8%; 21% |
| `strict-board`, 35 s | 0.0879, 0.0889, 0.0876 | 0.0879, 0.0873, 0.0868 | 0.0889, 0.0896, 0.0897 | 15%; 13% |
| `batching`, 35 s | 13.48, 14.18, 14.07 | 13.55, 12.84, 12.74 | 14.69, 14.12, 14.28 | 23%; 49% |
| `uneven`, 60 s | 0.2773, 0.2780, 0.2754 | 0.2716, 0.2703, 0.2674 | 0.2787, 0.2778, 0.2792 | 15%; 27% |

| | 5557361 | d2d54f3 |
| --- | --- | --- |
| `empty`, 25 s | 0.2196, 0.2180, 0.2188 | 0.0295, 0.0293, 0.0290 |
| `strict-board`, 25 s | 0.0792, 0.0802, 0.0813 | 0.0076, 0.0073, 0.0070 |
| `uneven`, 40 s | 0.2859, 0.2914, 0.2884 | 0.1052, 0.1056, 0.1014 |

The machine as a whole used 21% more processor time than under 803864e. The runs of `uneven` end before its servers die.
