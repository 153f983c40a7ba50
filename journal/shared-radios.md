# Shared radios in the lab

Area: lab. Status: current.

## The problem

Every figure up to 0.4.0 gave each robot a private link of unlimited rate. Forty real robots behind one token bucket drove 759 m at
2,000 Mbit/s, 753 m at 100, 15 to 134 m at 75, and 0 to 48 m at 58, a rate that their usual traffic fills by 81%. The simulator could
not show that, so nothing could be mended or searched for in it. The radio is built before any mend and then frozen, so that a gain
cannot come from the equipment. [The manual](../docs/radios-and-places.md) has its rules and today's figures.

## The design

`src/lab/media` reads no clock and knows no socket. It takes bursts with times, and gives them back with later times.

| part | job |
| --- | --- |
| `Coverage` | which cell each robot is in and at what rate; roams, fades and failed access points |
| `Air` | queues and transmissions |
| `Line` | one direction of a place's line, and its paths ([places.md](places.md)) |
| `Media` | a burst's legs, and the events of some of the radios and lines |

The simulator runs one `Media` in each shard, and `leash run` one in each carrier process. A transmission's packets are handed on as it
begins, with the time at which they will arrive. That is what lets shards run apart for 0.1 ms, and it hides a carrier's own lateness.

An earlier prototype kept the radio in globals inside the simulator. It ran on one shard only, looked into messages to class them, copied
the rule for marks, and counted a robot's metres at each capture, so every roam began just before a frame. Now the simulator calls the
product's own `QueuedPackets::marks`, and metres are counted at ticks. Nothing in the equipment reads a message, so the wire format is free
to change: `unused_frame_share` goes by size alone.

### Real processes

Only the last was built. The others failed on paper.

| option | why not, or what it costs |
| --- | --- |
| Network namespaces and `tc` | It needs root, and has no contention, aggregates or roams. It would be a second model. |
| Cells in shared memory, run by whichever node sends | A paused or killed robot would hold a cell's lock. |
| A proxy that wraps packets both ways | A full packet has no room for a header. The receiver's socket would also lose its ordering of small packets before frames, which matters most under load. |
| A proxy with a socket for each node, like a NAT | Thousands of descriptors, and it must read the marks back from the kernel. |
| **Wrapped to the carrier, bare from it** | One more pass through the kernel. `IP_PKTINFO` gives each sender an address of its own in 127.64.0.0/10, from one socket. |

Each burst carries the time at which it comes to the radio, so the carrier's scheduling does not move it. The carrier counts late
deliveries, and the report says when there were too many.

### For a second interface

A burst names which of its robot's radios it uses, each radio keeps its own roams and fades for that robot, and a carrier shows each
interface at an address of its own. `Media::association` gives the cell and the rate, or nothing during a roam. Tests use all of that. What
is left is plumbing that depends on the product's interface: `sim::Port` and `ShapedSocket` send on interface 0, and an association has to
travel back to the robot's shard or process as a `Drive` travels out.

## Where the defaults come from

They are the earlier prototype's, whose sources were not opened again. No physical radio has checked them.

| value | basis |
| --- | --- |
| rates | Those of 802.11n and ac with two streams in 20 MHz. Their mix is a guess. |
| access | The WMM defaults of `hostapd.conf`: AIFS 3 and a window of 15 for best effort, 2 and 3 for voice, and about 88 µs of preamble, SIFS and acknowledgement. |
| collisions | Bianchi's model gives 6, 15, 22, 29 and 39% for 2, 5, 10, 20 and 50 senders. The formula gives 7, 16, 23, 30 and 39%. |
| queue | A guess. CoDel at 20 and 100 ms, as in Linux, changed the prototype's results by 1 to 3 points. |
| roams | Reports put access points 28 to 60 m apart. A roam takes under 50 ms with 802.11r, 50 to 100 with a shared key, 200 to 300 with full authentication, and seconds for a poor client. The mix is a guess. |
| fades, `rejoin_s` | Guesses. Real losses have a longer tail than two states give. |
| 5G | 4 to 18 ms were reported. The rate is a guess. |
| cells, crowding, room, busy | Guesses, with no public figure. Crowding sways the 24 kB results most. |

The prototype first dealt robots to cells by number, which put all the first turns in one cell. With no `room`, robots drove into a jammed
cell and never left, which may be real but blurs the load. Both lessons are rules now.

## Checks

`tests/media` checks each rule against figures worked out by hand. With none of the new keys, 40 s of `failover`, `batching` and `uneven`
gave 0.4.0's reports, but for the two new figures and the counts of bytes, which differ by under 0.3%: a build's name travels in messages.

**Against the prototype,** with 0.4.0's logic under both: 30 s, and metres as a share of those on private links.

| scenario | prototype, 3 seeds | this, 3 seeds | unused bytes: prototype, this | moves a minute | mean air |
| --- | --- | --- | --- | --- | --- |
| `everyday` | 60% (43 to 85) | 43% (24 to 53) | 20%, 30% | 408, 634 | 20%, 19% |
| `batching` | 52% (43 to 65) | 31% (29 to 33) | 40%, 47% | 622, 837 | 26%, 22% |
| `batching-38` | 58% (57 to 62) | 58% (56 to 60) | 34%, 33% | 1,908, 1,922 | 54%, 54% |
| `heartbeats` | 70% | 71% (70 to 71) | 51%, 50% | 1,791, 1,784 | 31%, 31% |
| `cameras` | 33% (28 to 39) | 33% (32 to 33) | 66%, 66% | 2,409, 2,225 | 72%, 71% |
| `cameras-batching` | 30% (25 to 36) | 27% (23 to 32) | 46%, 47% | 1,831, 1,753 | 63%, 62% |

I took the first two rows for a fault of the new model, since three seeds of `batching` agreed so well. They were luck. The prototype, built again, and this model
have the same spread over more seeds, in metres per server-second:

| scenario | seeds | prototype | this |
| --- | --- | --- | --- |
| `everyday` | 15 | 0.107 (0.052 to 0.182), 50% of private | 0.113 (0.051 to 0.182), 53% |
| `batching` | 10 | 5.08 (2.80 to 7.46), 45% | 4.87 (2.98 to 7.76), 43% |
| `batching`, no crowded cell | 5 | 10.7 | 10.9 |
| `batching`, 400 cells | 5 | 10.9 | 10.8 |

On a short pool, jammed robots keep their turns, so the result hangs on how soon a cell jams. Two builds with the same logic drove 6.80 and 3.74 on seed 1 of `batching`,
because their names, which heartbeats carry, differed in length. The simulator now sends a fixed name ([bugs/radios-and-places.md](bugs/radios-and-places.md)).

Seed 1 of `cameras` under other radios, with the prototype's share first: all but infinite, 100 and 100%; no crowded cell, 24 and 22%; twice the rates,
68 and 68%; no marks, 24 and 25%.

**Real processes beside the simulator,** one run each on five cores, with no caveat in any report. Each entry is real, then simulated.

| fleet | metres | fresh | mean air | unused bytes | moves |
| --- | --- | --- | --- | --- | --- |
| 30 robots on two cells, servers 30 ms away, 20 s | 561, 561 | 0.970, 0.970 | 30%, 30% | | 0, 0 |
| `scenarios/two-sites.toml` | 2,136, 2,152 | 0.930, 0.935 | 17%, 17% | 28%, 27% | 10, 10 |
| 40 robots with 99 kB frames on four cells, at expiry 1,500, 30 s | 1,074, 1,016 | 0.936, 0.888 | 46%, 46% | 26%, 27% | 43, 16 |
| the same on one cell | 7, 4 | 0.011, 0.006 | 100%, 100% | 92%, 94% | 122, 264 |
| a region of 200 robots at 7 sites on 16 GPUs, with a line cut, 50 s | 5,393, 5,319 | 0.827, 0.802 | 31%, 31% | 31%, 30% | 100, 0 |

Moves agree least, because they come in herds. A site's robots all see the same offers, so they change relay together: when a line was cut at a
site of 80, 71 to 80 moved within that second, real and simulated alike. The count agreed with the logs' attachments where I checked it.

| fleet | real moves | simulated moves | metres: real, simulated |
| --- | --- | --- | --- |
| 200 robots at 7 sites, with a line cut, 27 s | 154 | 111 to 305 on four seeds | 2,031, 2,003 |
| 500 robots at 4 sites, 15 s | 135 | 302 to 1,368 on five seeds | 3,749, 3,574 |

One real run cannot say whether the simulator herds more at 500 robots. Three more ran while compilers shared their cores. They moved 328 to 628 times
and drove 27 to 42% less than the simulator, with no caveat, since carriers have real-time priority and kept up. The 500 robots' nodes took 3.6 cores, so
the region's tenth needs about ten. It has not run as real processes.

The search's first 500 seeds of `radios-and-places` broke no promise in 64 robot-hours.

## 0.4.0's scheduling on it

Commit 8736670, seeds 1 to 3, 120 s. The equipment costs no metres where a scenario has none of it.

| scenario | metres | per server-s | fresh | jolts a metre | stops in 100 m | longest wait, s | unused bytes | moves a minute | of private (seeds) | air: mean, fullest cell |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `everyday` | 3,033 | 0.126 | 0.091 | 6.80 | 242.9 | 120.0 | 26% | 368 | 56% (45% to 65%) | 20%, 100% |
| `batching` | 11,370 | 6.32 | 0.260 | 3.08 | 62.5 | 120.0 | 40% | 605 | 55% (53% to 57%) | 27%, 99% |
| `batching-38` | 25,497 | 5.59 | 0.566 | 2.44 | 37.9 | 120.0 | 35% | 1,034 | 57% (55% to 59%) | 53%, 100% |
| `heartbeats` | 32,112 | 1.34 | 0.700 | 0.14 | 4.8 | 120.0 | 48% | 1,454 | 71% (71% to 71%) | 32%, 100% |
| `cameras` | 13,101 | 0.546 | 0.296 | 0.33 | 23.3 | 120.0 | 69% | 1,990 | 29% (27% to 31%) | 73%, 100% |
| `cameras-batching` | 5,768 | 3.2 | 0.143 | 3.13 | 110.4 | 120.0 | 49% | 1,773 | 28% (26% to 30%) | 63%, 100% |
| `two-paths` | 42,866 | 1.79 | 0.934 | 0.11 | 3.4 | 7.0 | 12% | 550 | 95% (95% to 95%) | 30%, 34% |

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Radios

1. Robots are dealt to the cells in proportion to the cells' weights, in shuffled order.
2. Each robot has a queue for each direction and class. A queue keeps the order of sending.
3. A cell makes one transmission at a time, in either direction. Marked queues go first. The sender is drawn evenly from the robots that
   have packets and the access point, which serves its robots in turn.
4. A transmission carries one robot's packets. It takes `(access + 8 × bytes / rate) / (1 − busy)`, with 115 bytes of DTLS, UDP, IP
   and MAC for each packet.
5. A collision takes that time, and the packets stay queued. In a fade they take the time and are lost.
6. A roam empties the robot's queues, and loses its packets for the gap. The robot draws a new cell by weight, and a new rate.
7. `radio_down` silences a cell's robots for `rejoin_s`. They then join two plain cells, and come back only by roaming. With no
   cell up, they wait for one.
8. Nodes mark packets as they do when deployed.

So a 24 kB frame is 21 packets, which take 2.4 ms at 130 Mbit/s and 11.4 ms at 26. A heartbeat and its echo take 0.4 ms.
