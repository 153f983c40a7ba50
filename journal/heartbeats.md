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
