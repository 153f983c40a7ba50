# The blend, the renewal, and one sync for each plan

Area: guard. Status: current.

Cells are simulated metres per server-second / longest wait in s / jolts a metre / stops per 100 m.

## The problem

A real board drove a third as far as an ideal one. On `strict-board` a plan had 84 ms left at its first command, and each
millisecond with no lease undoes 2.7 with one. A dynamic program over the robot's rules showed that the scheduler already got
87 to 89% of what those rules allowed. With no ticks and no sync, it gives 0.31 on `empty`, 0.156 on `strict-board` and 18.8 on
`batching`. So the loss was in three rules:

- The tick in which a lease expired took a whole step of the brake, up to 20 ms before any was due.
- A joining plan's first step allowed for a base that had braked during a stall, which took up to 0.055 m/s.
- Each `Started` record had a sync of its own, which the next plan could wait behind.

## What each gains

For 60 s, over seeds 11 to 13, with the known row still in each batch:

| | `empty` | `strict-board` | `batching` |
| --- | --- | --- | --- |
| none | 0.2254 / 17.0 / 5.5 / 92 | 0.0734 / 42.4 / 11.2 / 284 | 11.69 / 10.6 / 3.6 / 28 |
| the blend alone | 0.2466 / 17.3 / 4.4 / 89 | 0.0859 / 35.4 / 7.0 / 198 | 12.01 / 10.5 / 3.3 / 27 |
| the renewal alone | 0.2312 / 16.8 / 5.4 / 89 | 0.0795 / 39.3 / 10.5 / 250 | 11.75 / 10.1 / 3.6 / 28 |
| one sync alone | 0.2262 / 17.0 / 5.5 / 93 | 0.0745 / 41.5 / 11.0 / 271 | 11.78 / 10.3 / 3.7 / 28 |
| **all three** | 0.2501 / 17.2 / 4.4 / 88 | 0.0927 / 33.6 / 6.5 / 172 | 12.25 / 10.0 / 3.3 / 27 |
| all three, for 120 s on seeds 21 to 23, with [no known row](named-loads.md) | 0.2525 / 18.9 / 4.3 / 85 | 0.0977 / 34.4 / 6.4 / 173 | 13.31 / 10.1 / 2.9 / 21 |

The last row is 81, 63 and 71% of the ceilings. What is left on a real board is the sync and the wait for a tick.

Elsewhere, in metres per server-second on one seed:

| | `uneven` | `failover` | expiry of 1,500 ms | keeper, `strict-board` | timeout of 50 ms, `empty` | eased, `empty` |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.253 | 0.267 | 1.889 | 0.071 | 0.098 | 0.235 |
| after | 0.275 | 0.272 | 1.891 | 0.087 | 0.108 | 0.236 |

That keeper and that timeout base had no renewals. An eased stop has no blend, so on an ideal board it now drives less far than the full brake.

The 120 drawn sites drive 1.035 times as far as the best earlier release on each, with waits of 0.89. Nine are under 0.97. Five of
those batch, and the worst has 0.73. They were not traced.

**The price.** A robot rolls up to one tick's travel further, and `unleased_share` on `strict-board` rose from 0.21 to 0.23. After a
power cut, up to 500 ms more are unconfirmed. With an earlier prototype, such a tick listed 1.19 frames and 16 commands, against 1.04 and 8.

## The blend

[An earlier note](milliseconds.md) refused it as "not the full brake". That was too strict: no command is faster than a full brake
from the expiry, which is what the base does if the board freezes.

- The blend is no faster than the plan's last step, so a plan that was stopping goes on stopping.
- A robot that is over a speed limit gets a whole step.
- A blend may arrive at any time in its tick, since a base that has braked by itself is still no slower.
- An earlier prototype took a blended stop for an eased one, and refused it shorter steps. That cost ticks in 2 of 1,000 fleets.
- The relay counts the blend as brake / (brake + acceleration) of a lease, since the speed is held and not raised.

A relay that counts on the blend calls less often. Against one that ignores it, for 40 s on two seeds:

| the relay | `empty` | `strict-board` | `uneven` | `batching` | share of ticks driven in the second after a roomy pool slows by half, three seeds |
| --- | --- | --- | --- | --- | --- |
| **counts it** | 0.244 / 16.6 / 4.4 / 91 | 0.085 / 35.1 / 6.8 / 170 | 0.277 / 17.5 / 3.8 / 45 | 13.77 / 9.3 / 2.9 / 21 | 0.86, 0.92, 0.89 |
| ignores it | 0.239 / 16.9 / 4.2 / 78 | 0.087 / 36.6 / 6.7 / 161 | 0.270 / 16.6 / 3.6 / 46 | 13.63 / 8.8 / 2.5 / 20 | 0.93, 0.90, 0.93 |

[Counting on it only while the pool is short](paths/blend-only-when-short.patch) gave 0.253, 0.096 and 13.4 for 120 s on one seed, so it costs
little there. Two marginal tests of roomy or small pools then passed, and two others failed. Its gain was not shown, so it was left out.

A blend that also accelerates until the expiry gave 0.089 against 0.084. It is faster than the full brake, and was refused.

## The renewal

The pilot logs two schedules for a join, in one sync. The one with no lapse starts only if the base surely had the renewal in time.
The other suits the base either way, so a lost renewal costs nothing.

| when it is sent | verdict |
| --- | --- |
| Never: choose the schedule by the clock | The same metres, but stalls aimed at the write cost 54 ticks in 40 s. |
| As the tick begins | One lease in three has 0.3 ms to spare, which a real link would miss. |
| The tick thread looks every 2 ms in a lease's last tick | Written first. It adds ten wake-ups to each lease, and is still 1 ms late on average. |
| **A semaphore wakes the tick thread as the schedule becomes durable** | Chosen. The thread still waits for nothing but time. |

A base must ask for renewals, since 0.4.0 promised one `send` a tick. A `descriptor_base` takes none: it queues one command at most, so a
renewal could cost the tick's own, and over UDP it cannot tell when one arrived. A timeout base needs none.

## The bridge, which was not built

The robot logs an *intent* as it sends a frame. While the answer's schedule syncs, a guess from the last durable plan drives for up to
60 ms, if it is no faster than the new plan and within a step of it. These figures are from [an earlier prototype](paths/bridge.patch):

| | `empty` | `strict-board` | `batching` | `strict-board`, 30 ms syncs, drifting camera |
| --- | --- | --- | --- | --- |
| 0.4.0 | 0.2245 | 0.0722 | 11.35 | 0.012 |
| the bridge alone | 0.2286 | 0.0941 | 12.04 | 0.053 |
| the three changes above | 0.2491 | 0.0912 | 12.07 | 0.030 |
| those and the bridge | 0.2529 | 0.1109 | 12.49 | 0.087 |

Its values come from an older plan. After a power cut, an unconfirmed tick listed 4.9 frames and 264 commands, so an incident could not be
traced to one frame. That outweighs a fifth more metres. A bridge that only holds the speed gave 0.088 against 0.095.

## What else failed

| idea | result |
| --- | --- |
| `O_DIRECT` and `O_DSYNC` for the log | A median sync of 0.51 ms against 0.52. |
| Hedged calls | 0.6% at best, by the dynamic program. |
| Letting a fast robot keep its turn | No more than raising `max_wait_s` gives. |
| A loop of 60 Hz | 0.079 on a drifting camera, against 0.089. Locking it to the camera would move the grid, which changes the log. |
| No margins for stalls | Stalls of 12 ms skip ticks. |
