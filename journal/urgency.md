# A contested slot goes to the robots that would lose most

Area: pacing. Status: current.

## The problem

`batching` drove 13.5 m per server-second. A dynamic program gives about 17 under today's rules, for endless straight turns on a pool that never idles, and 18.8 with no ticks and no sync.

| where it went | share | how that is known |
| --- | --- | --- |
| idle slots | 5 to 6% | measured |
| starts from rest, and turning round | about 4% each | estimated from 21 stops in 100 m, and trips of 25 m |
| frames that wait 12 ms for a batch, or miss it | about 5% | estimated at 0.3% a millisecond |
| calls that drive nothing, mostly of the tail that cannot be cancelled | 4 to 6% | measured; the program counts these too |

A lease's 500 ms were 35 of camera, 10 of radio, 13 of waiting, 172 of model, 29 from the relay to the motors, and 230 driven.

Fuller booking made it worse. With 105% of the slots booked, the fleet drove 11.0, and stopped four times as often. A robot that misses a call loses speed, needs more
calls to regain it, and so crowds out others. The dispatcher took a batch's frames oldest first, whoever sent them.

## The rule

Where a call has no room for every frame, each is weighed against its robot's next frame, by the prediction that already picks ripe frames. A robot at rest loses nothing by
waiting, one at full speed little, and one that gathers speed most. A frame that has waited is worth less, so the old rule of newest first is a special case.

## Each change by itself

`batching` for 30 s on one seed, at 10 rows. The tail alone moves such a run by 2%.

| | booked as the relay chooses | 105% booked |
| --- | --- | --- |
| oldest first | 13.9 | 11.0 |
| newest first | | 12.7 |
| up to 40% more rows while frames wait | 12.3 | 8.9 |
| **most urgent first** | 13.9 | **14.5** |

So the rule itself gains little on a large pool until that is crowded. Small pools are always crowded. These are means of three seeds, scaled to an equal share of wasted calls:

| change | pool | before | after |
| --- | --- | --- | --- |
| most urgent first | 2 GPUs of `batching` | 11.2, with 37 stops in 100 m | 11.8, with 24 |
| | 10 slots of 150 ms | 1.49 | 1.52 |
| near batches are not sent ahead | 5 GPUs; 1 GPU | 12.7; 11.0 | 12.9; 10.7 |
| a frame may wait for an eighth of its stride | 3 slots of 72 ms | 3.85 | 4.04 |
| | 5 GPUs, at 30 frames a second | 13.0 | 13.5 |
| a size is judged by a whole turn from rest | site 69, in metres, on one seed | 1,866 | 1,971 |

A short pool also keeps its size until another is 2% better, and a newly proved size no longer starts from a past of zero. Neither was measured by itself.

Together, over 120 s on seeds 8801 to 8803, as metres per server-second, longest wait in seconds and jolts a metre:

| base | `empty` | `strict-board` | `batching` |
| --- | --- | --- | --- |
| deadlines, before | 0.251 | 0.097 | 13.5 |
| deadlines | 0.253, 19, 4.3 | 0.098, 35, 6.4 | 13.8, 9.5, 3.1 |
| keeper, before | 0.272 | 0.112 | 13.5 |
| keeper | 0.273, 18, 3.1 | 0.113, 31, 3.9 | 14.0, 9.4, 2.9 |

**The cost** is radio. On `batching`, 21% of the frames' bytes reach no server, against 16%. On `far/b-rtt-060` the metres are the same, and jolts rose from about 0.3 a metre to 0.4.

## What was not kept

| idea | result |
| --- | --- |
| [Fuller booking unless the radio is known to be tight](paths/fuller-batches.patch) | 1.3% more metres on `batching`. On six GPUs, bytes sent in vain rose from 29% to 35%. |
| Turns of up to 0.8 of `max_wait_s`, and not 0.47 | 1.6% more, and a third fewer stops, for a wait that is 2 s longer. A higher `max_wait_s` already offers that trade. With the row above, it gave 14.4. |
| Waiting for an eighth of the stride, whatever the frame's age | Small pools of a 350 ms model lost up to 8% at a long expiry, since plans came too old to start. The longer wait now ends once it costs 1% of that chance. |
| Starting short batches when several slots idle; asking for frames 8 ms sooner or later; no cost for a jolt; less momentum | Each is within the noise. |
| Oldest first on a smooth ride | 0.63 jolts a metre on `far/b-rtt-060`, against 0.45. |
| Asking for frames 15 ms sooner on two or three GPUs | The same metres, and a third fewer jolts. It needs a measure of the wait for a slot, which was not built. |
| A keeper's commands 45 ms ahead of its wheels, and not 30 | 0.8 to 1% on `strict-board`, twice. The log would be further from the wheels. |

`empty` and `strict-board` keep 97 to 98% of their slots busy, and their frames wait about 1 ms. What they lack of the ceiling is the sync, the ticks and turning round.
