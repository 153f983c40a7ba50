# Milliseconds on a real board

Area: guard. Status: replaced by [slack.md](slack.md) and [blend-and-renewal.md](blend-and-renewal.md).

## The problem

A board with a 35 ms camera, a 10 ms sync and a jittery radio drove a third as far as an ideal one.
Its leases last about 70 ms and come 67 ms apart, so they often just fail to join. A tick without a
lease takes 0.08 m/s off the speed and a tick with one adds 0.03, so each millisecond is worth 3%.

Unless another is named, every figure here is `metres_per_server_s`, simulated with the scheduler of 38bda4f, as the mean of
seeds 1 to 4. Seeds differ by about 1%. The board is `camera_ms = 35`, `sync_ms = 10`, `delay_ms = 5`,
`jitter_ms = 10`, `loss = 0.005`, with `cancel_step_ms = 0`.

## Where the 500 ms went

Means over the 52,000 plans of one run that were handed to the guard, in ms.

| stage | before | after | can the product shorten it? |
| --- | --- | --- | --- |
| camera | 35.0 | 35.0 | no |
| radio, up | 10.0 | 10.0 | only in the simulator; see below |
| in the relay, and to the server | 0.7 | 0.7 | hardly |
| model | 339 | 340 | no. It rose because slower answers are now in time |
| radio, down | 8.9 | 8.9 | 0.6 by always sending a plan twice |
| behind another sync | 0.6 | 0.6 | hardly |
| sync | 11.0 | 11.0 | it can overlap the next stage |
| until the first tick begins | 10.7 | 6.2 | yes |
| leased | 77.1 | 81.0 | |
| cut off the lease's end, to whole ticks | 6.9 | 6.9 | only where the camera drifts, which makes it 10 |

The lease grew by just 4 ms on average, since a plan that overlaps the last lease is left as it was. All
of the gain falls on the gaps, where it counts.

## A tick that waits for a sync

A plan that had arrived before a tick, and was durable 1 ms after it, cost that whole tick. Now a tick
that no lease covers waits for a schedule that is being synced, if that should end in time.

| the tick may wait | board | longest wait, s | jolts a metre |
| --- | --- | --- | --- |
| not at all | 0.0817 | 44 | 10.5 |
| 5 ms | 0.0948 | 38 | 8.6 |
| 10 ms, but not on the tick right after a lease | 0.0978 | 37 | 9.2 |
| **10 ms** | **0.1038** | **33** | **7.6** |
| 15 ms | 0.1058 | 33 | 7.4 |

Half a tick was chosen. It rounds a plan's start to the nearest tick and not up, so on average the robot
accelerates no sooner than a controller with no ticks would. It also leaves 10 ms before the tick counts
as missed. A fifth of the plans wait, for 4.5 ms on average: one tick in 200.

It needed no new rule in the guard, which already had to be right however late a tick runs. The price is
that a sync which overruns holds one tick of a brake back by 10 ms, or 1 cm at 1 m/s. That happens only
while the robot holds a fresh plan.

With 80 robots as real processes, for 40 s on a busy machine, one run each: 0.061 before and 0.079
after. With cameras on their own clock, 0.053 and 0.070. No tick was missed.

### What was wrong with it

We had said that no promise was touched. A check from outside, by the commands' own times and not their
tick numbers, found three things.

| found | done |
| --- | --- |
| A tick that had waited acted on the button and the speed limit as they were before the wait. | It senses at each look. |
| An eased stop under `stop_within_m = 0.05` rolled 5.18 cm, since a command of its tail was kept for 30 ms. | No tick waits within an eased stop. That costs the eased board 3%: 0.1417 to 0.1368. |
| A late tick is followed by one on time, so a whole step can come after 10 ms: 3.0 m/s² between those two commands, and 8.0 while braking. It is 1.9% of a real board's commands. | At first only stated in docs/promises.md. The next section mends it. |

Two mends for the last were weighed, with the value-and-price scheduler and seeds 1 to 3, where the board
gives 0.1003 with the wait and 0.0777 without.

- **The second command takes only the share of a step for its time.** It keeps most of the gain: 0.0987.
  But it mends only that case. A brake after a wait that failed, a lease of one tick, a newer plan on the
  next tick and a fall in the camera's delay all remain, and a brake's commands cannot be changed once
  logged. And both audits tie a command to its answer by the rule that it heads for the plan as fast as
  the limits allow, so that check of P5 would have had to be loosened. It was left out.
- **Keep the lateness, and give it back where the speed is steady.** A real board seldom is steady, and
  two leases in three end with under 10 ms to spare. It was not built.

## The rates in real time

Stating that gap in the docs was the wrong answer: it reworded P4 to fit the code. The rule is now that between
any two commands a speed changes by at most its rate times the time that passed, give or take 1 ms. A second
rule came with it. Putting a tick off spends its slack, so no stall of 12 ms may cost a tick, and longer
stalls may cost no more than they did at 803864e.

Figures in this section are simulated with the scheduler of 4479f7b, on seeds 1 to 3.

| design | empty | strict-board | verdict |
| --- | --- | --- | --- |
| 803864e's ticks | 0.2338 | 0.1086 | breaks the rates, and misses ticks under stalls of 12 ms |
| **a wait of 7.7 ms at most, then a short step** | **0.2342** | **0.1035** | chosen |
| that, and a lease's end waits for a plan that has not come | 0.2458 | 0.1009 | misses far more ticks |
| that of the second row, and a first brake step only for the part of its tick past the expiry | 0.2523 | 0.1139 | not the full brake |

So the rule costs 5% on a slow disk and nothing on a fast one.

- **The short step is logged ahead,** as `catch_up_us`, so the audit's check that a command follows from its
  answer stays exact. Nobody knows when a sync will end, so it carries up to three schedules for the awaited
  tick: on time, after the likely wait, and after the longest. The guard gets the first that fits.
- **Brakes are never short.** After a wait that failed, or a lease of one tick, the ramp runs late, and the next
  schedule's short step wins the time back. The motor loop holds every command until its step is allowed, so a
  wrong forecast costs slack and not the rule.
- **The last row** spends no slack, and its commands never exceed a continuous brake that begins at the expiry.
  But it is an eased stop that nobody chose, and the audit rightly refuses it.

Ticks missed by 60 robots on 60 servers in 60 s, all paused every 137.3 ms, as the mean of two or three seeds:

| board | stall, ms | 803864e's ticks | chosen | waiting for a plan that has not come |
| --- | --- | --- | --- | --- |
| ideal | 12 | 0 | 0 | 0 |
| | 14 | 0 | 0 | 108 |
| | 16 | 0 | 0 | 245 |
| ideal, drifting camera | 14 | 28 | 27 | |
| | 16 | 670 | 678 | |
| | 19.5 | 3,503 | 3,507 | |
| slow disk | 12 | 3 | 0 | |
| | 14 | 9 | 3 | 66 |
| | 16 | 24 | 10 | 194 |
| slow disk, drifting camera | 16 | 694 | 20 | |
| | 19.5 | 3,300 | 54 | |

The last two rows fell because ticks no longer follow the camera on a slow disk, where that gained 0.5%.

As real processes, 30 robots with the slow disk ran for 40 s on four cores of a shared machine, which a thread of
higher priority took away five times a second. One run each, so these are rough. Stalls of 2 to 11.5 ms cost
no tick, before or after. Stalls of 12 to 19 ms cost 9 before and 8 after, and no pair of commands broke the rates
without a stall.

What failed:

- **Keeping ticks late through a ramp, with a short last step,** as a first prototype did. It missed seven times
  as many ticks on noisy cores. The short last step only serves the wait for a plan that has not come, and went
  with it. That wait cannot be saved: a tick that runs 7.7 ms late has 12.3 ms left, however soon the next
  returns to the grid. It could replace following the camera where the camera drifts, which was not built.
- **Making up for jitter.** In real runs a tick now and then woke 1 to 2 ms late, which the bare timer slept
  through, and the audit found five pairs in 40 s. Passing such lateness on to the next tick mended that. But the
  tail of a long stall looks the same, and stalls of 18 ms then cost 10 ticks where they had cost none. The bare
  timer was made to wake every 0.5 ms instead, which was not enough: one command in 1.5 million still left 1.07 ms
  late unseen. No robot had sent anything for 0.9 ms, and then a dozen did in 0.4, so it had probably queued behind a
  stall too short to record. No timer closes that gap. So the excess over 0.9 ms is passed on after all, but only
  1.5 ms of it in a whole ramp, where the first try allowed 2 ms, which is all that a stall of 18 ms leaves. With
  100 real robots and stalls of 0.9 to 1.8 ms on each core, pairs over 1 ms too close, excused or not, fell from 45 to
  0 in 30 s. Simulated stalls of 12 ms cost no tick, and those of 14 to 19 ms cost 1,713 against 1,684 in 64 runs; at
  19 ms with a 1 ms sync, 35 against 28. What remains: jitter never puts a tick off past 7.7 ms, so a ramp that already
  runs that late still needs the timer's excuse.
- **Forecasting from reports alone.** A schedule made while the tick before it was still waiting had no short
  step, and its lease ended up to 2 ms past the expiry, with the base already braking. A check from outside found
  it in 3 of 600 drawn fleets.
- **Timing a command from when it was handed over.** A Python callback can hold one for 19 ms with no stall of the
  host. The loop now passes on whatever a base's `left_at` shows beyond its quickest.

### Jitter at a lease's end

Making up for jitter put some brakes past the expiry: a last command that leaves 2 ms late must be kept for 19, and
most leases have 0.3 ms to spare. The base braked by itself, and the next command jumped back. Forty robots that were
frozen for 2.3 ms every 93.7 did so on 85 of 76,049 ticks. Not making up for jitter from rest only made it rarer.

| option | verdict |
| --- | --- |
| Brake at the expiry anyway | The step comes after 18 ms, which breaks P4. |
| Size the step to the time that passed | That command is in no durable record, and a shorter first step is not the full brake. It breaks P5 and P3. |
| Leave 1.5 ms more to spare in every lease | Not built. A margin of 0.2 ms costs 0.8% on a real board, on every lease. |
| **A last tick that runs too late begins the brake** | Chosen. An early brake is always allowed, and needs no record first. |

The late command is the one to change, and the tick knows that it is late before it decides. So jitter is now read
then, and not after the send; a stall between the two is one that the bare timer sees. Jitter from rest is made up for again.

Empty and strict-board drive exactly as far as before, since a simulated host has no jitter. Under freezes of 1.2 and
2.3 ms, ten a second, on three kinds of board, the outside judge's findings fell from 209 to none. The metres moved by
+0.8 to -2.1%, one run each.

With that rule the forecast of a ramp's lateness is no longer needed for safety. Using only the last tick's lateness would
save 28 lines, but cost 1.1% on strict-board, and missed 9 ticks against 4 under stalls of 16 ms. It stays.

## Ticks that follow a camera

Ticks are placed at boot so that one lease in three ends just after a tick does. A camera on its own
clock, as all real ones are, slips off that place within seconds.

| | cameras on the robot's clock | on their own clock |
| --- | --- | --- |
| ideal boards, cameras in step: before | 0.2118 | 0.2025 |
| with the wait alone | 0.2168 | 0.2066 |
| and following | 0.2160 | 0.2163 |
| real boards, cameras in step: before | 0.0784 | 0.0705 |
| with the wait alone | 0.0994 | 0.0946 |
| and following | not run | 0.0942 |

The first idea was to move the grid itself. That changes what a tick's number means in the log, the audit
and every reader. Instead all ticks run late by one amount: the least that any frame of the last second
has to spare. A lease's end is known 500 ms ahead, so nothing is predicted, and jitter in the stamps
cannot make a tick end late. On slow disks it adds nothing, since the wait has used the same half tick.

## Tried, and left out

Each is on top of both changes, where the board gives 0.1037.

| option | result | why not |
| --- | --- | --- |
| Every frame sent twice | 0.1078 | The simulator draws each copy's jitter anew. A real radio queues the copy behind the first, and the uplink doubles. |
| Every plan sent three times | 0.1071 | Likewise, for the third copy. |
| Every plan sent twice, once | 0.1055, 0.1002 | The second copy also covers loss, so it is real. It is the relay's choice. |
| The start and the rest logged with the next plan's sync | 0.1039 | No gain, and the log would know less after a power cut. |
| A margin of 0.1 ms on the grid in place of 0.3 | 0.1045 | Real ticks start later than that. |
| Telling the relay a sync 4 or 8 ms shorter | 0.1034, 0.1027 | No gain. |

Not built:

- **A tighter guess of the sync, or more first ticks logged ahead.** One sync already carries up to
  three, and the guard gets the earliest that can start. Under 0.5% of plans miss their tick.
- **Fewer packets to a frame.** A frame leaves in one system call, and parity covers its losses.
- **The last partial tick of a lease.** A plan drives no tick that would end past its expiry. The wait
  does use that time: the next plan may start in it.
- **Driving while the sync is in flight.** A power cut would leave a command that no log holds.
- **Logging a guess before the plan comes.** The first command's turn rate is the model's own number.
