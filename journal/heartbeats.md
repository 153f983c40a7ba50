# Fewer heartbeats, and as quick a failover

Area: radio. Status: current.

## The problem

A driving robot sent 22 heartbeats a second, which took 0.9% of a Wi-Fi cell, so fifty took nearly half. They were that frequent only
so that a robot would reach its standby before the answer to its call did.

## The options

| option | heartbeats a second | a dead relay is noticed |
| --- | --- | --- |
| every 150 ms, as in an earlier prototype | 8 | up to 100 ms later |
| only after 50 ms with no frame or plan (reckoned, not built) | 11 or more | as before |
| the standby watches the primary by wire (not built) | 2 | never, if only the robots are cut off |
| **robots watch for each other** | 2 to 3 | as before |

A hundred robots ask their relay something every few milliseconds between them. The first to miss an answer tell their standby,
which alarms the rest. An alarm only makes a robot ask, so a false one moves nobody. Fleets of under 32 keep the old pace.

When the steering relay of 100 simulated robots was killed, the mean time without a lease was 188 and 195 ms before, on two seeds, and
180 and 187 ms after. The longest were 480 and 500, against 460 and 540. With grants, on private links, `batching` went from 11.53 to 11.66 m
per server-second, and `empty` and `strict-board` did not move. On shared radios `heartbeats` went from 1.34 to 1.64.

With 64 real robots on a busy machine, three runs of each build in turn killed, paused and cut off the steering relay. The nine
failovers' mean lapses were 154 to 209 ms before, and the longest lapse 1,560. After, eight were 132 to 166 ms. The ninth, a cut, was 358 ms,
with a longest of 740. One of six further cuts was alike. Both were [stalls of the one disk](bugs/falter-after-a-cut.md) that all the robots shared.

## What failed

- Signs of life at first made the roster take the primary for unproven. Robots kept a third link, half of them failed over to a reserve, and
  the mean lapse doubled.
- Frames were at first overdue by a heartbeat's patience. Each large frame then raised a doubt, and brought a second frame.

## The cost

A robot that alone is cut off notices at its next frame, or within 450 ms. A dead robot keeps its turn for 750 ms, and not 350.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Frames and heartbeats

A relay grants one frame at a time, and its answer to that frame brings the next grant. A robot that gets no answer sends no
more often than its turn was booked for. While the cell and the relay have room, it may also replace two lost frames at once. Beyond that, an echo must first show that the last frame was lost.

| robots that have the same relay and standby | each one's heartbeats a second, to both |
| --- | --- |
| under 32 | up to 22 while it drives, and 6 while it stands |
| 90 or more, or in a full cell | 2 to 3 |

In a slow cell, heartbeats are fewer still, so that they take about a fifth of its air. A robot whose radio sends at under 26 Mbit/s also probes a late relay less often, and so leaves a dead one later.
In a full cell, a robot sends its goal image only once its relay asks for a frame.

Frames and plans are signs of life, and a large fleet's robots watch their relay for each other. A robot that misses an answer
tells its standby. A standby that hears so from several at once alarms the rest, which each then ask their relay. So all leave a
dead relay in about 100 ms. A robot that alone is cut off notices at its next frame, or within 450 ms.
