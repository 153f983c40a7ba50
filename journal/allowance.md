# What a lying robot can take

Area: pacing. Status: replaced by [counting.md](counting.md).

A robot's weight is in its key, so it cannot claim another. But pacing reads its wait, credit, speed
and camera from its heartbeats, because those must survive a failover. The guess was that credit,
which the relay counts itself, would keep a liar to its share. It did not: a deadline outranks
credit, and credit is read from the heartbeat again at each attachment.

`tests/relay/greed_test.cpp` has 16 robots on 8 slots, in virtual time. The figure is the part of the
requests that brought the other 15 no plan, over one robot's fair part. The first column is from
100 s after a 20 s start, the second from 200 s after 60 s, which leaves out the allowed burst.

| one robot | before | with an allowance |
| --- | --- | --- |
| tells the truth | 0.9 | 1.0 |
| sends 1,500 frames a second, and every datagram 100 times | 9.3 | 1.4 |
| claims the most credit | 2.2 | 1.1 |
| claims an endless wait | 3.6 | 1.2 |
| never advances, as an honest robot with blocked wheels might | 8.2 | 1.2 |
| claims to be very slow | 9.6 | 1.3 |
| attaches again and again, in mid-turn | 4.9 | 1.2 |
| claims a fast camera and a short lease | 13.7 | 1.4 |

## Options

- **Check each claim.** Every field needs its own rule, and each new pacing input opens a new hole.
  Not built.
- **Stop robots that are deep in debt.** Credit is clamped in units of the robot's need, which is
  also its claim. Not built.
- **An allowance that uses no claim** (chosen). It counts server time spent, and slots kept free for
  the robot, since a liar can block a turn and send nothing. It refills at 1.25 times the share of
  the robot's weight. A robot that has used it up counts as parked.

Seven honest scenarios gave the same metres, stops and longest wait with and without it: uneven,
failover, real-board, 12 robots on 4 servers, 100 on 8, 80 on 40 for ten minutes, and slow robots
with light ones among them.

Relays do not share their counts, so a thief who attaches to every relay gets an allowance from each.
Revoking the key is the answer to that.
