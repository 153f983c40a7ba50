# A relay with far too many robots

## The problem

With 4,000 robots and 2,000 servers on one relay (`relay_load --robots 4000`), echoes took 0.3 s and
no robot drove. Shedding frames could not help. Idle robots send 16,000 heartbeats a second, and the
servers 20,000 offers, which is about all that the core can answer.

## Options

| option | verdict |
| --- | --- |
| Refuse robots beyond a limit | The limit depends on the machine, and those left out would never get a turn. |
| Drop idle nodes' packets before decrypting them | It needs nothing of the nodes, but they answer silence with probes and then with handshakes. |
| Slower heartbeats for all, always | It slows every failover, for a case that good planning avoids. |
| **A busy relay asks nodes with no lease to lose for a respite** | Nothing changes below 70% busy. Old nodes ignore the field, and so get no help. |

Only the last was built.

## What the respite alone did not cure

A log of the relay's state four times a second showed three more faults.

1. **Handshakes never finished.** Hellos waited longer than a dialler does, so the core went on
   attempts that had been given up. After 13 s, 3,100 of 4,000 robots were attached. Hellos now wait
   with the frames and are shed after 100 ms, and all are attached in 6 s.
2. **One stall tipped it over for good.** A late echo made a robot probe every 100 ms and a server
   repeat every 40, which is 8 and 17 times their rates under a respite. Probes and repeats now slow
   down too.
3. **Offers came in bursts.** Spread over 100 ms, they stayed within 100 ms of a period of 700. In 5 ms,
   up to 97 came where the mean was 9. With a respite that varies by link, the most is 26.

## Result

Three runs of each, alternately, on a busy machine, before the third fix:

| robots | | robots on a plan | echo, p99 |
| --- | --- | --- | --- |
| 2,500 | before | 105 to 168 | 9 to 16 ms |
| | after | 388 to 393 | 6 to 10 ms |
| 4,000 | before | 0 | 290 to 410 ms |
| | after | 356 to 380 | 8 to 11 ms |

The idle nodes still cost something, so each one more takes time from those that drive. Nothing was
measured beyond 6,000 robots, where 210 to 260 are on a plan.

## A relay that is short of processor time

With [cells](cells.md), real fleets on a crowded machine collapsed: the demo's kill stopped 245 of 400 robots,
and in one run 355 never drove. It took a log of each relay's state, four times a second, to see why.

| what was wrong | the mend |
| --- | --- |
| Cells went by the count of robots alone. An overloaded relay turned robots away, the standby claimed the cell, and the whole fleet went round the relays. | A relay that a light throttle does not relieve has the site use four times as many cells. |
| Turns were shed by a share of all the slots that a relay hears, but booked on those that it holds. With four cells, the first step of 10% cut three quarters. | Both count the slots that it holds. |
| At a long expiry every robot is in its turn. Their heartbeats were 60% of all messages and were never throttled, so the relay gave up the useful work and kept the rest. | Once a relay has been over 92% busy, they get a third of the throttle. |
| A relay that shares its core reads as 10% busy, and as 100% once it wants more than its share. The throttle lapsed in 3 s, and it tipped over again. | The throttle holds for 10 s after an overload. |

The everyday fleet in `leash sim`, with relays that are so many times slower, and one killed for 10 s of the 30.
Figures are metres per server-second, on one seed:

| expiry, `cpu_factor` | 0.2.0 | cells, before | after |
| --- | --- | --- | --- |
| 500, 4 | 0.195 | 0.204 | 0.190 |
| 500, 10 | 0.189 | 0.094 | 0.187 |
| 500, 20 | 0.082 | 0.021 | 0.082 |
| 1,500, 4 | 1.92 | 1.44 | 1.91 |
| 1,500, 10 | 1.26 | 0.44 | 1.90 |
| 1,500, 20 | 0.40 | 0.14 | 0.99 |

Real processes ran on four cores of a busy machine, at expiry 1,500. Runs vary more than the designs do.
"After" is every run with all four mends, some in a near version.

| | 0.2.0 | before | after |
| --- | --- | --- | --- |
| 200 robots; the relays share a core with 6 busy loops | 1.85, 1.89 | 0.40 | 1.89 |
| 160 robots; with 9 | 1.52, 1.53 | | 1.68, 1.17, 1.10, 1.52 |
| 300 robots | 1.24 | 0.51 | 1.75, 0.66 |
| 400 robots | 0.73 | 0.62 | 1.50, 0.10 |
| 400 robots and 12 busy loops | 0.07 | 0.04 | 0.03 |

In the last row the robots and servers are starved too, and no release drives. Giving the relays priority did
not help there (0.07).

Tried and dropped:

- **Splitting alone.** It mended the simulator up to a factor of 6, but real relays with 6 busy loops reached only 0.7 to 0.8.
- **Staying split while a relay is a quarter busy.** A shared core reads as idle, so that proves nothing. And the
  handshakes of a large site's start split it for good. A split now lasts 20 s, and ten times as long as the
  trouble if that comes back.
- **Throttling robots in their turn from 70% on.** It slowed failover on a relay that was coping.
- **A throttle that falls slowly, in place of one that holds.** No difference showed, and it slows failover for up to 37 s.
