# A relay with far too many robots

Area: relay. Status: current.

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

## The collapse was prediction

With 400 batching robots and 7 busy loops on its core, a relay kept 3 to 15 robots on a plan. `perf` put over 70% of its time in predicting cruises. A late
relay reads each frame late, so each robot's uplink seems to have changed, and that alone voids its prospect. Each new prospect makes the relay later.
An earlier prototype only made prospects last longer, which helped a relay with too many robots, and hardly one on a shared core.

| change | what it gave |
| --- | --- |
| Like robots share their cruises for 300 ms, and each turn of the loop pays for 40 | 90 to 179 robots on a plan, in two runs. Servers' own timing of calls had not been enough: 3. |
| The fill stands still while turns are shed | It had climbed to 1.3 on the slots that shedding left idle, and undone the shedding. |
| The throttle grows past 600 ms as far as turns are cut | 100 robots on a relay that is 100 times slower drove 48 m in place of 16, with a limit of 1.5 s. The limit is 1.3 s, since status calls a robot silent after 2. |
| Turns are planned less often in the same proportion, down to five times a second | Planning less often took that relay from 44 m to 53. |
| The simulator charges 15 µs for a cruise, and 0.6 µs for each robot in each plan of the turns | These are rough, from profiles. |

`cluster/overload` now has the whole rule: throttle first, and then cut turns and idle nodes' messages in one proportion. Splitting the site and sending robots
elsewhere still follow from its two numbers. Neither was tried without.

As built, the relay that is 100 times slower drives 43 m, over nine seeds. That is 0.23 of the one that is 30 times slower, and was 0.09. A batching fleet
gained nothing in the simulator, which now charges for more: 1,259 and 508 m at 30 and 60 times, against 1,274 and 514. Letting turns return half as fast gave it
up to a seventh more, but left a robot standing for over a second after a short overload. A return that grows with the square of the spare time gained nothing.

### Shedding by how long frames wait

A relay can be 100% busy with short queues, since it then wakes less often. So the wait of frames, from the kernel's stamp on, seemed the better signal.
[It was built](paths/overload-by-wait.patch), and won too little for its hooks in the socket and the simulator:

| | by busy share | by a wait of 15 to 25 ms |
| --- | --- | --- |
| simulated metres, 350 ms model, relay 30, 60 and 100 times slower | 189, 92, 16 | 185, 100, 18 to 23 |
| the same with batches | 1,442, 411, 137 | 1,173 to 1,372, 441, 150 |
| robots on a plan, with 7 busy loops | 90 to 179 | 136 to 178 |
| of 1,200 with 240 kB frames | 133 to 140 | 63 to 128 |

## One pressure, and the end of an overload

Half of the search's slow recoveries followed a relay's overload. A trace ten times a second showed four causes.

1. The kernel's queue held seconds of heartbeats. While it stood, every answer was read too late, and it took up to 2 s to drain.
2. Robots and servers timed that queue as their round trip. Servers then formed tiers with a path of 1 s, and robots seemed too late for any. Under a throttle of 1.3 s, it took two
   messages from each to undo that.
3. The airtime took the wait of frames for a jammed radio, and cut turns by itself.
4. Turns came back by steps, from a tenth, in 2 to 3 s.

The table gives the share of fresh ticks, in per cent, in the second second after the fault. The fleets are five of the search's, on three seeds each. Each row adds to the one above, but for the second.

| | 3300038 | 7710128 | 910845 | 7720280 | 3300324 |
| --- | --- | --- | --- | --- | --- |
| before | 16 | 31 | 11 | 18 | 28 |
| only dropping all unread packets after 300 ms behind | 74 | 35 | 16 | 44 | 34 |
| a relay under 25% busy lets go of all pressure | 60 | 97 | 11 | 92 | 66 |
| it believes no rise of a round trip for 4 s after an overload | 88 | 99 | 20 | 92 | 66 |
| with the dropping | 98 | 99 | 41 | 85 | 73 |
| as built: it lets go under 40%, and late frames say nothing of the air | 98 | 100 | 69 | 100 | 83 |

Frames count as late only for 600 ms after the relay was over 92% busy. Counting them so for as long as it shed [hid a jammed radio](bugs/shedding-relay-misses-a-jam.md).

The first fleet also has 31% of its ticks fresh during the fault, where it had none. Dropping after 100 ms was worse than after 300.

The throttle and the cut in turns are now one number. On 100 robots, over six seeds, in metres:

| relay's slowness | before | one pressure | with predictions cut by its square |
| --- | --- | --- | --- |
| 30, 60 and 100 times; 350 ms | 184, 108, 44 | 188, 110, 43 | 188, 110, 43 |
| the same with batches | 1,206, 379, 98 | 1,266, 466, 121 | 1,237, 610, 287 |
| 100 times, at expiry 1,500 | 481 | 542 | 544 |
| the 6 s after a hold is lifted | 32 | 129 | 129 |

A fixed budget of predictions had taken 30% of the slowest relay. But the square starved a quick relay that sheds: with 240 kB frames, 250 of 1,200 robots seemed to crawl for 10 s, and
each sent a frame a second to show otherwise. So each frame also earns 0.4 predictions, which takes the batching 287 back to about 220.

The 350 ms fleet on the slowest relay gained nothing. Its handshakes last until second 14, and most of that relay's time then goes on waking.

A real relay that shares its core with 7 busy loops gained nothing, and may have lost a little: 101 to 219 of 400 robots were on a plan, against 154 to 234 before, on a very busy machine.
Its load reads anything from 10 to 100% from one report to the next. Two mends showed no gain beyond that noise, and were dropped: counting the time for which work waited
for the core (124 to 245), and also believing spare time only gradually (103 to 215). With one thread of load at ordinary priority, several runs of those two fell to under 50. Their calls also ran long, so the load was
probably starved, but that was not shown. Twelve later pairs of runs gave a mean of 196 robots with one pressure, against 221 before. That loss of 11% has a standard error of 6%.
Never letting go of all pressure gave 233, 186 and 159, so it is no clear mend.

## Fewer messages

- A relay with over 50 lenders asks the busy ones for an offer only every 2 ms times their number, up to 400 ms. On `failover.toml` that changed neither
  the metres (6,819 and 6,822) nor the lapses.
- A plan goes twice only on a link that has lately lost packets, or whose round trip is over 10 ms. Going by loss alone cost `strict-board` 6% of its metres
  (459 against 486). The second rule brought it back to 481, probably since the quicker of two copies often gains a tick.
- The search for denser strides starts where it last ended. It fell from 18% of a relay's time to 6%, with 1,500 robots that all drive.

The processor time of the first two was not measured apart from the fewer heartbeats that came with them. What is left is flat: at 2,500 robots,
OpenSSL takes 32%, the kernel 18% and copying 5%, and no function of Leash's takes 2%. Forwarding a 24 kB frame takes at least 45 µs, so 3,550 a second
need 16% of a core. The relay is 4 times that, at 66%.

## Against 0.4.0

`relay_load --program` ran each relay in turn under today's robots and servers, for 4 s after 14. The machine was very busy, and the load had four cores.
Each cell is the share of a core and the robots on a plan, for each run.

| load | 0.4.0 | now |
| --- | --- | --- |
| 2,500 robots at expiry 500, where 400 is keeping up | 60%, 169; 63%, 261 | 54%, 280; 61%, 338 |
| 1,500 at expiry 1,500 | 72%, 1,465; 59%, 1,027 | 49%, 1,485; 60%, 1,433 |
| 1,500 that batch | 67%, 37; one run gave no figures | 60%, 918; 62%, 1,402 |
| 4,500 that batch | 68%, 1 | 64%, 808 |
| 400 that batch, with 7 busy loops | 12%, 7; 12%, 2 | 12%, 155; 12%, 175 |
| 600 with 240 kB frames | 65%, 42 | 58%, 64 |
| 1,200 with 240 kB frames | 62%, 18 | 64%, 43 |

No relay got much over two thirds of its core in those runs, and each p99 was over 11 ms. Single runs in quieter moments gave 380 of 2,500 robots at 66 to 71%
(p99 14 to 49 ms), 1,491 of 1,500 at 51% (6 ms), and 1,421 of 1,500 that batch at 68% (6 ms). So at three times its limit a relay keeps 57% of its best, where
the aim was 80%. These runs came before the planning of turns was slowed along with the turns. One run of each load after that gave 388 of 2,500 at 56% (p99 8 ms),
1,043 of 1,500 that batch, 1,066 of 4,500 (75% of the best), 146 with busy loops, and 91 of 600 and 85 of 1,200 with large frames.

## Against 0.4.0 on an idle machine

Three runs of each in turn, on EPYC cores, with no real-time priority:

| | CPU, % | p99, ms | fresh ticks, % |
| --- | --- | --- | --- |
| 2,500 robots, 0.4.0 | 85, 83, 74 | 9, 40, 5 | 11.4, 14.6, 15.8 |
| now | 78, 81, 81 | 48, 53, 16 | 13.0, 12.7, 15.1 |
| 1,500 that all drive, 0.4.0 | 81, 69, 76 | 54, 14, 35 | 95.6, 98.3, 98.0 |
| now | 56, 60, 63 | 3, 5, 4 | 98.5, 98.6, 98.6 |

So on a short pool there is no gain at 2,500, and the tail is worse. Both releases throttle there, so their shares of the core say little.

No single walk explains that tail. In one run of 2,500 robots on the busy Xeon, with a p99 of 9 ms, planning the turns took 1.6 ms of processor time (at most 2.6), 17 times a second.
The three sweeps took 1.3, 0.6 and 0.2 ms (at most 2.2), 10 times a second each. Together they are 5% of a core.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Overload

A relay keeps one number, its **pressure**, which rises while the relay is over 60% busy. Everything that the relay does about overload follows from the pressure.

| pressure | reached when | the relay |
| --- | --- | --- |
| up to 1 | over 60% busy | Throttles: it asks for up to 600 ms more between servers' offers, and between the heartbeats of robots that are not in their turn. |
| over 0.5, or 1.25 while lone GPUs that batch give a smooth ride | over 70% busy | Has the site steer with up to four times as many relays: for 20 s, or up to 10 minutes if it recurs. |
| 1 to 10 | over 92% busy | Divides its turns by the pressure, and asks the robots beyond that share to go elsewhere. A hub asks whole sites. Lengthens the throttle, up to 1.3 s, of which robots in their turn get a third. Paces the uplink even if it is set to `all`. |

For example, a relay with three times the robots that it can drive settles at a pressure of about 3, and a third of the robots drive at a time.
When the relay is under 40% busy again, it drops all pressure at once, and the whole fleet drives about a second later. If the overload returns within 2 s,
so does the pressure, and for the next minute it falls only by steps.

At any pressure, plans and heartbeats overtake frames and new handshakes. A relay drops frames that have waited 100 ms, and all unread packets once it has been
behind for 300 ms. `leash_network_shed_packets_total` counts both. An operator's handshake overtakes frames too, and [orders](../docs/orders.md) are repeated. In the simulator,
100 robots brake within 0.21 s of a hold, on a relay that is slowed a hundredfold. If the relay is too slow even to answer, `leash order` fails and says so.

Under 92% busy, a robot in its turn leaves a dead relay as fast as ever. Under a throttle of 600 ms, other robots take up
to 3 s, and a server takes up to 2 s to lend that relay's slots elsewhere. The longest throttle doubles both.

While an [order](../docs/orders.md) holds most of its robots, a relay keeps its cut in turns, so that the lift does not swamp it. Robots that all get tasks at one
moment can still swamp a relay that is far too slow for them, for some seconds.

### Saving a relay's time

Run one `leash server` for all of a machine's GPUs, with `slots` set to their number, if one address serves them all. Each server sends
its own offers: 10 a second, or as few as 2.5 while its slots are at work for a relay with 200 servers.
