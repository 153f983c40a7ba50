# Booking a radio's air, and a site's line

Area: radio. Status: current.

## The problem

On the lab's [shared radios](shared-radios.md), two crowded cells of twenty cost a fleet 30 to 70% of its metres, and some robots stood
for whole runs. Forty real robots behind 58 Mbit/s drove 0 to 48 m of 759. Air was seldom what was lacking: a late frame brought more
frames, and jammed robots kept their slots. [The manual](../docs/airtime.md) has the present rules.

## Each step

Simulated, on seed 1, for 30 or 40 s, in metres per server-second. Leases and batches improved between the third row and the fourth,
so compare that row with the last.

| | `batching-38` | `cameras` | `cameras-batching` |
| --- | --- | --- | --- |
| before (120 s) | 5.6 | 0.55 | 3.2 |
| grants and [fewer heartbeats](heartbeats.md) alone | 5.7 | 0.73 | 3.4 |
| with booking and the calendar | 8.2 | 1.42 | 8.2 |
| with a tighter aim for the queue, and every put-off frame used | 8.9 | 1.55 | 9.9 |
| private links, then | 10.05 | 1.89 | 13.7 |

Grants alone mend nothing on a radio: the booked rate of a crowded cell is itself too much. Each of these changes one thing:

| option | result | chosen |
| --- | --- | --- |
| batch sizes ignore the air | 7.5 against 8.2, and 7.0 against 8.2 on `cameras-batching` | no |
| denser strides may fill 90% of a cell | 7.5 against 8.2, with the mean cell 56% full in place of 39 (a fix to frames' patience came between) | 45%, or more for a stride that gains much |
| the calendar may also ask for earlier frames | 1.42 against 1.47, and 8.2 against 8.7 on `cameras-batching` | no |
| frames may queue for 20% of a stride, in place of 8% | 6.1 against 8.2 on `cameras-batching` | no |
| the same for 5% | 10.5 against 10.1, and 9.0 against 8.5 on `batching-38` | about that |
| turns start whatever the real load is | 1.50 against 1.55 on `cameras`, and a wait of 40 s against 21 | no |

## The result

[A ceiling](air-ceiling.md) has since raised these.
Seed 7, which nothing was tuned on, for 120 s. The aims were 88, 96, 90, 99, 87 and 80%, so four are missed by 3 to 6 points.

| scenario | per server-s | of private | longest wait, s | jolts a metre | stops in 100 m | air: mean, fullest cell |
| --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 0.222 | 88% | 21.0 | 5.3 | 123 | 15%, 43% |
| `batching` | 12.5 | 92% | 14.6 | 3.3 | 30 | 26%, 76% |
| `batching-38` | 8.61 | 87% | 16.7 | 0.34 | 6.3 | 39%, 79% |
| `heartbeats` | 1.87 | 99% | 4.5 | 0.08 | 1.7 | 15%, 36% |
| `cameras` | 1.52 | 81% | 27.4 | 0.16 | 7.5 | 45%, 79% |
| `cameras-batching` | 10.0 | 74% | 39.0 | 3.4 | 53 | 76%, 81% |

With about a cell for each robot, but the same rates, fades and roams, `everyday` drove 87%, `batching-38` 95% and `cameras` 98%.
So `everyday` is at its ceiling. In `cameras` the rest is mostly in the two crowded cells, which hold 31% of the robots.

Forty robots with 99 kB frames, for 60 s, as means of seeds 7 and 8. Four cells are about 36% full.

| cells | 1 | 2 | 3 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.01 | 0.62 | 1.38 | 1.83 | 1.84 | 1.85 |
| now | 1.31 | 1.82 | 1.84 | 1.84 | 1.85 | 1.85 |

The forty real robots, which name no cell, drove 666 and 733 m at 58 Mbit/s in two builds, and 758 m at 2,000. The machine was busy.

## The line

85 robots with 48 kB frames, whose line falls to 65 Mbit/s, drove 1.5 m/s, and now drive 31 to 36. The line's whole rate would carry about 47.
With two GPUs of their own and 40 Mbit/s, 17 m/s became 39 to 42, of about 57. That is short of the 80% that was aimed at: a queue
of 30 ms holds only five frames. Counting alone gave that site 24 to 31 m/s, since far slots were always idle and its own batches never
gathered. So turns on its own servers now stay there, and far batches are small.

## Fresher plans

At a long expiry, idle slots shorten strides until plans are as fresh as at 500 ms. Twelve robots on 60 slots make over four calls a
second each, and under 2.5 on one slow cell. The fake model cannot show what that gains a real policy.

## Wrong guesses

- **A delay that less load does not shorten is no queue.** That is how a longer path is told from a jam. But in a real jam
  collisions lower what crosses too, and cells learnt a harmless delay of 350 ms. It now also needs a low load, all of which crosses.
- **The least that crossed in a jam is the capacity.** The least of noisy counts was half of it. It is now their mean.
- **A frame that was put off is as good as the one that was due.** The dispatcher found a still later one riper, and dropped it.
  In a swamped cell, unused bytes fell from about 40% to 25% once such frames were taken.
- **Greetings have room for every cell.** Relays drop one of over 2,048 bytes, and with 400 cells they lost each other.

## Open

- Robots that [start together in a swamped cell](bugs/handshakes-swamp-a-cell.md) drive a fifth less at first with four relays than with one.
- Access points on one channel are booked apart, until frames queue.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Booking a cell

Sixty robots at a dock each need a 24 kB frame every 0.3 s, at 78 Mbit/s.

1. A frame and its answers take 3.5 ms of air, so a turn takes 1.2% of the cell.
2. The relay books 55% of the cell at first. Heartbeats take 6%, which leaves room for 41 turns.
3. Each robot gets the same air for its weight, so a robot at a low rate drives for less of the time. In a cell with under two fifths of
   the air that is wanted, a robot at 26 Mbit/s gets half as much again as one at 100.
4. The relay asks for a later frame where one would otherwise queue behind others. On a smooth ride on [pods](../docs/pods.md), in a cell with room, it asks for a sooner one.
5. The 55% rises to 64% while the median frame queues for less than about 15 ms, and falls while it queues for longer. In a jam it
   falls at once to three quarters of what is crossing. A cell that has been cut to half of the 55% bears twice as long a queue.
6. That ceiling of 64% grows by a tenth in a minute, and each jam lowers it by a twentieth. It does not hold while frames
   cross plainly sooner than their stated rate allows.
7. A spell of heavy loss can cut the share to under half of the load that crossed with ease before. The relay books that load again as
   soon as frames are quick. If the cell has really shrunk, each further try is two fifths smaller. A share that is far under
   the rate at which frames now cross rises at once too.

With `uplink = "all"`, robots send every frame only while each of their relay's cells could carry all of those frames. Otherwise the relay paces them.

Relays that steer robots in the same cell divide it by what those robots want.

### A site's line

The line to [shared servers](../docs/sites.md) is booked like a cell. Servers report how long each request's packets took to arrive, which gives the line's rate.

| the line's rate | the relay |
| --- | --- |
| under 100 Mbit/s | books 75% of the rate at first. Calls and probes leave at under the line's rate, and batches are small, so that a short queue does not overflow. |
| faster | books no limit until the servers' round trips show a queue. While the line is under half full and loses nothing, up to 60 ms more counts as a longer route. |
| not known, as when frames are under 2.5 kB or go in parts | books no limit until the round trips show a queue, and paces calls from then on. |

For example, 30 robots send 24 kB frames at the same moment over a line of 12 Mbit/s, whose queue holds two frames. The frames leave the relay 18 ms apart, and a robot whose frame has waited too long sends its next.

While the line is full, the site's own servers are filled first. The way to servers that are not shared between sites is not booked.
