# Keeping far slots full

Area: pacing. Status: current.

## The problem

A relay gave a slot its next call only once an offer said that the slot was idle. Each slot therefore stood for a round trip after each call.
With 100 robots on 8 GPUs that are 60 ms away, the pool was 55% busy, and the fleet drove under half as far as on a LAN.

## The roofline

A GPU answers 5 frames in 87 ms, or 56 a second with its tail. A plan drives for about 319 ms less the round trip. So a call on every fourth frame joins
its leases up to a round trip of 52 ms, and a GPU carries 15 robots. Further away it takes every third frame, and a GPU carries 11. A robot that
is never short of plans drives 44.5 m in these scenarios. The ceiling for a smooth ride is then 4,450 m at 0 and 30 ms, and 4,005 m at 60 ms.

## Two designs

- **Send ahead.** The relay keeps its one queue, and sends each batch so that it arrives as the slot's last one ends.
- **Pooled queues.** Relays send single frames, and each server forms batches from all relays' frames. [Its patch](paths/far-pooled-queues.patch) is kept.

An earlier prototype built both on 0.4.0, whose batches held a known row. Each cell is metres and jolts a metre, over two seeds.

| round trip, ms | 0 | 10 | 30 | 60 |
| --- | --- | --- | --- | --- |
| 0.4.0 | 4,093, 1.77 | 3,763, 2.90 | 2,845, 2.72 | 1,686, 3.63 |
| **send ahead** | 4,230, 1.14 | 4,167, 1.39 | 4,209, 1.87 | 3,780, 3.50 |
| the same, with the round trip counted as slot time | | | 3,383, 2.26 | |
| pooled queues, by rate alone | 2,305, 3.25 | 2,149, 3.72 | 1,840, 5.30 | 1,394, 6.65 |
| pooled queues, aimed at the server that should free first | 4,141, 1.54 | 4,143, 1.80 | 4,000, 2.72 | 3,339, 3.84 |

A frame that joins one server's queue at a random moment waits for the rest of a call: frames reached the model at 115 ms, against 70. To mend that,
the relay must predict each server's next start, which is all the work of sending ahead. The hope for pooled queues was small sites, whose frames
could share batches. Eight sites of 18 robots drove 6,111 m that way, and 6,160 by sending ahead. One site's bad frame would also spoil others' batches.

## What was built

- An offer says when each busy slot should have ended all that it holds. A call at 1.18 times its median is left out, and the relay is told at once.
- One call may wait for each lent slot, and takes the first of those slots to fall free. So one server can front several GPUs.
- A waiting row goes back after 100 ms (25 ms doubled the jolts in the prototype), or once nine tenths of a usual call would end too late.
- Each answer says how long its call took in the slot. The path counts towards a plan's age, and towards slot time only if calls are not sent ahead.
- Servers at clearly different distances are in different tiers.

By itself, with the known row still in each batch, on seed 1 for 20 s:

| scenario | metres before | after | pool busy before | after | jolts a metre before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `a-gpus-08`, a LAN | 1,830 | 1,900 | 89% | 94% | 1.76 | 1.08 |
| `b-rtt-030` | 1,284 | 1,911 | 68% | 96% | 2.71 | 1.76 |
| `b-rtt-060` | 862 | 1,728 | 55% | 95% | 3.76 | 3.49 |
| `batching` | 3,273 | 3,450 | 90% | 91% | 3.77 | 3.68 |
| `empty` | 811 | 809 | 97% | 97% | 5.85 | 5.91 |
| `uneven` | 1,095 | 1,106 | 97% | 97% | 4.63 | 4.55 |

[ride.md](ride.md) has the full runs, with no known row.

## What failed

- **Sending every call ahead** cost `empty` 26% in the prototype. A call that waits for one uneven slot misses the others. Hence the limit on the deviation.
  That it may be half of a long path is reasoned, and was not measured by itself.
- **Sending single frames ahead on a LAN** has nothing to gain, and 15 calls died with a server of 8 slots. The path must now be 3% of a call.
- **A gap of 3 ms between a batch's rows** drove 1,866 m on the LAN, against 1,900 with 10 ms.
- **Timing the path by when the relay read the answer.** A late relay then saw paths of 20 ms on loopback, and founded a tier about every second.
  The way now ends when the answer would have come, by the server's stamp.

## Limits

A trial of the model takes its slot ahead of a waiting call. A model whose own batcher has no queue delay is never sent calls ahead.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Far servers

A relay sends each call ahead, so that the call arrives as the slot's last one ends. A far slot then works as much as a near one.
Distance still shortens each lease by the round trip, so far robots need calls more often.

For example, a GPU is 60 ms away and has just begun a call of 87 ms. Its offer says so, and reaches the relay 30 ms later. The relay
sends the next batch 21 ms after that. The batch arrives with 6 ms to spare, and waits for the slot.

| limit | why |
| --- | --- |
| One call waits for each slot, for 100 ms at most. | By then the robot has a newer frame. A frame that could no longer be answered in time is handed back sooner. |
| Calls are sent ahead only if the standard deviation of their times is under 15 ms, or under half of the round trip. | A call that waits for one uneven slot misses others that fall free. Such a slot idles for a round trip after each call, so keep it near. |
| Calls are sent ahead only if the round trip is over 3% of a call of one frame. | Frames that wait at the server grow older, and a server that dies takes them with it. |
