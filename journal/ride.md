# A smooth ride on a pool that is a little short

Area: pacing. Status: current.

## The problem

Each turn booked the stride with the most metres for its calls, and that stride often leaves a gap after each lease. On a pool that was a tenth short,
all robots fitted at that stride. Nobody stood, and everybody was jolted once or twice a metre.

## Options

| option | result |
| --- | --- |
| Count a jolt as 60% of a call's gain, in place of 11% | An earlier prototype took jolts from 1.14 to 0.21 a metre, for 2% of the metres. It also lowers the predicted speed of robots that cannot be smooth, by which crawls and turns are judged. |
| **Drop the strides before the first smooth one** | 0.25 jolts for 2%, on that scenario. The predictions stay true. |
| Smooth from 98.5% of the top speed, in place of 97% | At 60 ms, 0.35 jolts against 0.41, for 1% of the metres. |
| **Predict with 8 ms to spare** | 0.19 against 0.41, for no metres. |
| Book less when frames wait | 0.39 against 0.41, for 2%. |
| Predict with the measured long wait for a slot | 7 GPUs at 30 ms: 0.34 to 0.65 against 0.38, for 9 to 13%. |

## The default

A smooth ride is cheap only while few robots must stand for it. Always on, it cost `empty`, `batching` and `uneven` 9 to 13% in the prototype. So `auto` is smooth
from when a tier could carry 80% of its robots that way, until that falls under 75%. Seed 1 for 20 s, as metres, jolts a metre and stops in 100 m:

| | `furthest` | `auto` |
| --- | --- | --- |
| 100 robots on 7 GPUs, on a LAN | 1,975, 0.35, 0.1 | 1,974, 0.26, 0.6 |
| on 6 | 1,830, 1.82, 1.6 | 1,676, 0.43, 6.2 |
| on 5, which is too few | 1,619, 2.86, 5.5 | 1,576, 2.87, 6.9 |
| the region's tenth | 11,884, 0.73, 2.7 | 11,920, 0.20, 2.2 |
| `batching`, which is far short | 4,209, 2.92, 21.5 | 4,312, 2.96, 19.3 |

On 6 GPUs, each added stop saves about 30 jolts. The longest wait there grows from 2.1 to 5.1 s, and on the tenth from 3.8 to 6.1.

Full runs, on seeds 7101 and 7102, which nothing was tuned on:

| scenario | ride | metres | jolts a metre | stops in 100 m | longest wait, s |
| --- | --- | --- | --- | --- | --- |
| `a-gpus-08` | `auto`; `furthest` | 4,411; 4,421 | 0.13; 0.15 | 0.3; 0.1 | 3.3; 3.4 |
| `b-rtt-030` | `auto`; `furthest` | 4,394; 4,391 | 0.19; 0.32 | 0.6; 0.5 | 3.4; 3.3 |
| the same, with one server for the 8 GPUs | `auto` | 4,385 | 0.25 | 0.7 | 3.8 |
| with jitter, on seed 7101 | `auto` | 4,385 | 0.20 | 0.7 | 4.3 |
| with loss too, likewise | `auto` | 4,367 | 0.26 | 1.3 | 3.4 |
| `b-rtt-060` | `auto`; `furthest` | 3,722; 4,093 | 0.36; 1.91 | 6.2; 1.8 | 5.6; 3.9 |

That is 99% of [the smooth roofline](far-slots.md#the-roofline) at 30 ms, and 93% at 60 ms. The aim there was 3,850 m.

## What went wrong

- **A failover looked like an ample pool,** since the slots' first few robots could all be smooth. The rest were then put in line. The share now rises slowly, and falls at once.
- **A 350 ms model passed for smooth** at 97% of its speed, which at seven calls a second allows two jolts. The allowed loss now shrinks with the time between calls.
- **An erratic server's slots counted,** so sound servers booked denser strides and spilled onto it. That cost 11%.
- **A relay short of processor time** drove a third less far when smooth, since each frame is its cost. It now goes for metres for 30 s after it sheds.
- **At expiry 1,500, 225 servers drove 400 robots 6% less far than 204.** The larger pool could just make four fifths of them smooth, so the rest took turns, whose stops jolted as often as the gaps had.
  We let calls that are over 0.5 s apart meet only the bound on jolts. On a new seed, 100 robots on 56 servers went from 5,043 to 5,475 m, with 0.14 jolts a metre either way. Seven other pools changed by -0.3 to +1.3%.
  That was taken out again: in the outside check's `long-outages` the last robot then drove again after 8.0 s, against 1.9, and the longest wait rose from 22 to 44 s.
