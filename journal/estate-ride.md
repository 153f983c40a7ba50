# Where the estate's ride is lost

Area: pacing. Status: current, with [estate-scale.md](estate-scale.md).

All figures are simulated, on `bench/estate.py --pod 10`. `bench/losses.py` reads each gap's cause from the plans around it.

## The result

At 9a994a80, on seeds 7101 to 7103, which nothing was tuned on. No promise broke.

| | m per server-second | fresh | that of places, at the 5th percentile | jolts a metre | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| each seed | 8.75, 9.19, 9.48 | 0.966, 0.962, 0.960 | 0.920, 0.914, 0.909 | 0.20, 0.22, 0.26 | 1.6, 1.9, 1.9 | 3.9, 7.0, 4.3 |
| mean | 9.14 | 0.963 | **0.914** | **0.22** | 1.8 | 5.1 |
| target | 8.95 | 0.96 | 0.92 | 0.2 | 2.5 | 8 |

Bold figures miss. The seed sets how many robots want to move, and so the metres. Jolts rise with the load, from a pool that is 88% busy to one of 93%.

## By cause

*Before* is 82862f87 on seeds 1 and 2. Counts are sums over the three runs above.

| cause | unplanned, % of ticks: before | now | gaps while moving | stops | gaps over 1.5 s |
| --- | --- | --- | --- | --- | --- |
| a frame was lost or refused | 1.43 | 1.20 | 2,162 | 341 | 0 |
| the next plan was slow | 0.66 | 0.69 | 6,695 | 14 | 0 |
| a trip's first plan | 0.68 | 0.64 | 0 | 0 | 0 |
| the stride was too long | 0.47 | 0.45 | 4,720 | 28 | 0 |
| a plan was lost, or too late | 1.22 | 0.30 | 105 | 97 | 0 |
| no turn | 1.82 | 0.21 | 21 | 21 | 28 |
| an answer was too late for the hub | 0.19 | 0.17 | 252 | 45 | 0 |
| all | 6.47 | 3.67 | 13,955 | 546 | 28 |

## By kind of place

| robots at a place | fresh: before | now | unplanned, % of all ticks | gaps while moving | stops | gaps over 1.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.934 | 0.962 | 0.36 | 987 | 38 | 1 |
| 2 | 0.923 | 0.957 | 0.58 | 1,903 | 76 | 2 |
| 4 | 0.896 | 0.957 | 0.81 | 3,099 | 182 | 4 |
| 8 | 0.942 | 0.966 | 0.28 | 1,202 | 40 | 2 |
| 25, in one cell | 0.926 | 0.957 | 0.59 | 2,230 | 93 | 9 |
| the town | 0.957 | 0.963 | 0.38 | 2,474 | 28 | 1 |
| 100 | 0.963 | 0.974 | 0.67 | 2,060 | 89 | 9 |

The largest loss left is a frame that never gets an answer. The records do not tell a roam or a fade from a pod's refusal.

## What each change gained

Means of seeds 1 to 3, after [lines were booked](customers-lines.md) and lost plans were sent again.

| | fresh | 5th percentile | jolts | longest wait, s |
| --- | --- | --- | --- | --- |
| before these | 0.948 | 0.851 | 0.28 | 12.1 |
| a dear robot weighs more, and a customer's full cell aims at half the wait | 0.953 | 0.904 | 0.26 | 8.7 |
| and a turn starts at the nearest pods | 0.960 | 0.916 | 0.21 | 8.7 |
| the bound: no distance between zones, and neither change | 0.965 | 0.922 | 0.18 | 11.3 |

- **Only the dear stood.** Robots had equal slot time, so in a pool that was a tenth short, the shops with slow cameras did all of the standing.
- **Three fifths of the frames went to other zones.** A far pod that allows the same stride has the same price, though each plan has 18 ms less slack. Now about a tenth go there from the two smaller zones,
  and a third from the zone that has over half of the robots. The bound shows what GPUs placed where the robots are would give. The tenth of the region is unchanged.
- **Biasing every draw toward near pods failed:** 0.934 and 0.759. The large zone's robots could then hardly leave its one pod.
- A surcharge on far pods' prices added nothing to the first choice alone.

## Thin lines and a customer's surge

With `--fault thin-lines`, on seeds 7101 and 7102, the longest waits were 15.1 and 22.4 s. Both were at the shop whose line [cannot carry one robot](customers-lines.md#a-line-that-cannot-carry-one-robot). Elsewhere they were 8.9 and 11.3 s.

| one run each, with [a plan](customers-plans.md) of 0.72 for each robot that the customer had | the others' metres | its own |
| --- | --- | --- |
| 25 robots become 100 | +0.4% | -25% |
| 100 become 400 | -0.2% | -15% |
| 100 need about four times the calls | -0.8% | -77% |

## The whole estate

`bench/estate.py --times 20 --pod 8 --seed 9301` was simulated once, on e7f192c3: 7,980 robots on 540 GPUs, for 40 s. No promise broke. Only the metres meet their target.

| | m a GPU-second | fresh | jolts a metre | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- |
| measured | 9.13 | **0.950** | **0.26** | **2.8** | **10.2** |
| target | 8.95 | 0.96 | 0.2 | 2.5 | 8 |

The worst place had a fresh share of 0.71. Robots changed hub 1,551 times with no fault, and 8.8% of the frames' bytes reached no server. Both [have since been traced](estate-scale.md).
