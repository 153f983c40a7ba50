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
