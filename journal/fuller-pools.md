# Fuller pools, and fewer restarts

Area: pacing. Status: current.

## The problem

`batching` drove 13.8 m per server-second. Its batches of 8 at every fifth frame would give about 17.5 on endless straight turns. Measured idle slots
take 4% of that, and calls that drive nothing 4.6%, mostly of the tail. Starts and turning round take about 4.5% each, by estimate. On small pools at a long
expiry, a tenth of the slots idled while the fill sat at its cap of 103%.

## What was kept

Figures for one change are from two seeds of 40 to 60 s, or from 56 small drawn sites. Those for `batching` are scaled to an equal share of wasted calls. Steps under 1% are within the noise.

| change | by itself |
| --- | --- |
| A frame that misses its batch counts a third as much against the fill, unless the ride is smooth. | Counting it not at all gave 0.9% on `batching`. A third was not measured alone. |
| A robot that drives over 47% of the time starts only once in `max_wait_s`. | Turns of 12 s gave about 1%, and a quarter fewer stops. This rule gives `batching` 10 s. |
| A frame may wait a whole period for a batch, while its plan stays as likely to be in time. | Without that condition: the same metres, and 20% of bytes in vain against 22%. |
| The fill's cap grows by 3% for each slot. | A cap of 120% gave 0.7% on the small sites, and 6 to 8% on three of them. |
| A turn counts on 45% of its coming leases for its metre, and not 60%. | 2.3% on `strict-board`, and 166 stops in 100 m against 181. |

Together they take the 120 drawn sites from 1.043 to 1.050 of the best earlier release, and the worst from 0.92 to 0.93. The small sites among those were used in choosing.
Over 120 s on seeds 8801 to 8803, which were not, `batching` drives 14.06 on deadlines and 14.28 on a keeper. `strict-board` drives 0.098 and 0.114, and `empty` stays at 0.251.

**Earlier variants tripped checks, and this one was chosen for passing them,** so their margins are thin. One waited a whole period on no condition, and failed search seed 7720090.
One had no longer wait, and failed search seed 28 and `Frames.AreSkippedWhileABatchingPoolIsFarBehind`. Before those, a cap of 130% on one slot failed
`Blame.ATrialThatGotNoSlotIsMadeUp`, and a bolder mix with turns of 12 s failed six tests.

## What was not kept

| idea | result |
| --- | --- |
| On a curve tighter than 0.5 m, the turn never waits for the speed | 2.7% on `strict-board`, and 0.3% on `empty`. A rise from rest stays exact, but after each gap the robot would turn tighter than its plan. |
| Batches of 10 or 12 rows in place of 8 | 0 to 2% |
| A jolt costs 4% of a call's gain, and not 11% | 0.5% on the small sites, for 18% more jolts |
| A slower correction of the fill, more momentum, or a shorter wait for a full batch | Each is within the noise. |
| Putting frames off more readily in a full cell | `cameras-batching` lost 6%. |

## The worst sites

They have no one cause. Site 21 chooses [a smooth ride](ride.md). Sites 69 and 111 batch a 150 ms model at expiry 500; the first fits only two rows.
Sites 92 and 95 have 4 and 8 slots of three speeds, and a heavy tail. Site 22 has slow boards, and its reference is a build whose
[ticks broke the rates](milliseconds.md), which is the likely cause there.
