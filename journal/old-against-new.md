# Old against new, on the main job

Area: figures. Status: current.

## The method

80960d58 ran alternately with 505061d9 on a virtual machine with 32 EPYC cores and nothing else on it. The job is `bench/estate.py --pod P --seed S`: 399 robots and 27 GPUs, for 40 s after 20. Nothing was tuned on these seeds.
The old program has no pods, and its zones' relays do not keep customers apart. That layout is its better one: with a relay at each place, it drove 2.4 m a server-second. No run broke a promise.
80960d58 lacks the last changes to the scheduler's batches and to customers' dialling.

## Simulated

Cells are seeds 88101, 88102 and 88103.

| | m per server-second | fresh share | jolts a metre | stops in 100 m | wait, s | the simulator's core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 505061d9 | 8.73, 8.64, 8.65 | 0.905, 0.889, 0.918 | 0.41, 0.46, 0.40 | 6.4, 6.8, 5.6 | 11, 22, 13 | 24, 23, 22 |
| new, lone GPUs | 8.82, 8.88, 8.66 | 0.917, 0.922, 0.926 | 0.43, 0.37, 0.41 | 5.3, 3.9, 4.4 | 5.0, 6.7, 6.1 | 28, 29, 29 |
| new, pods of 9 | 9.05, 9.09, 8.87 | 0.970, 0.963, 0.970 | 0.17, 0.19, 0.16 | 1.6, 1.5, 1.4 | 4.2, 6.6, 4.3 | 28, 28, 31 |

With pods, robots drive 4% further, stop a quarter as often, and wait a third as long. The simulator takes a quarter longer.

## Real processes

The host stole much more from two of the first three new runs than from the old, so three more pairs were run. It then stole still more, from both. These are all twelve, and a run has 1,980 core-seconds.

| seed | | stolen core-seconds | m per server-second | fresh share | jolts a metre | stops in 100 m | wait, s | skipped ticks, all excused | core-seconds used |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 88101 | old | 3.0 | 8.78 | 0.905 | 0.43 | 6.7 | 15 | 0 | 463 |
| | new | 20 | 9.23 | 0.929 | 0.30 | 3.9 | 5.9 | 3 | 537 |
| 88102 | old | 0.9 | 8.55 | 0.871 | 0.57 | 8.1 | 14 | 0 | 461 |
| | new | 0.8 | 9.02 | 0.956 | 0.21 | 2.2 | 6.2 | 0 | 482 |
| 88103 | old | 1.7 | 8.45 | 0.889 | 0.50 | 8.4 | 16 | 3 | 462 |
| | new | 15 | **7.77** | 0.799 | 0.82 | 26 | 10 | 1,673 | 596 |
| 88104 | old | 2.6 | 8.75 | 0.903 | 0.53 | 7.1 | 11 | 0 | 474 |
| | new | 0.9 | 9.09 | 0.966 | 0.17 | 1.6 | 4.9 | 0 | 497 |
| 88105 | old | 23 | 8.65 | 0.858 | 0.65 | 11 | 12 | 8 | 490 |
| | new | 316 | **4.29** | 0.379 | 3.8 | 98 | 23 | 13,049 | 972 |
| 88106 | old | 518 | **0.12** | 0.031 | 14 | 1,527 | 40 | 7,307 | 1,289 |
| | new | 563 | **0.003** | 0.003 | 40 | 12,195 | 40 | 10,174 | 1,342 |

In the two pairs with a calm host, the new program drove 4 to 6% further, stopped a quarter as often, and used 5% more of the processor. On 88102 it drove within 1% of the simulator.
When the host takes a quarter of the time, both stand still. The runs do not show which program bears a little stalling better: 88103 lost far more to 15 s than the old one did to 23 s on 88105, but 88101 lost little to 20 s.

## The first release

38bda4f knows no places, radios or batches, so it ran alternately with 08adbe2b on `scenarios/empty.toml`, for 25 s after 10. Cells are seeds 88111, 88112 and 88113. The host stole under 0.9 core-seconds from each run. No tick was skipped, and no promise broke.

| | | m per server-second | stops in 100 m | wait, s | core-seconds used |
| --- | --- | --- | --- | --- | --- |
| simulated | 38bda4f | 0.213, 0.209, 0.214 | 120, 120, 117 | 15, 16, 16 | 2.9, 3.0, 2.7 |
| | new | 0.235, 0.234, 0.236 | 95, 97, 89 | 17, 18, 16 | 6.7, 7.0, 7.0 |
| real | 38bda4f | 0.205, 0.211, 0.207 | 122, 118, 125 | 16, 16, 16 | 147, 143, 147 |
| | new | 0.226, 0.230, 0.226 | 97, 97, 98 | 16, 17, 16 | 165, 171, 176 |

The new program drives 9 to 10% further, and waits no less. Its processes use a sixth more of the processor, and its simulator takes 2.4 times as long.
