# Making the peers as strong as they can be

Area: figures. Status: current.

A ratio against a badly tuned load balancer says nothing. `bench/peers` therefore runs the peers on
Leash's own robot process, guard, log, physics, fake model and audit, and tunes them by search.
`bench/results/tuning.csv` has the tuning runs and `performance.csv` the comparison, which was repeated
[for 0.3.0](#again-for-030) and [0.5.0](#again-for-050). Earlier rows are in `sweep.csv` and `peers.csv` at 803864e and 789b00b.

## What the peers are given

| choice | why |
| --- | --- |
| One HAProxy 2.6, with four threads, for the whole fleet | One queue multiplexes best. Leash has to share its pool among four relays. |
| Timers spread evenly over each period | With random phases, two pinned robots collide. Spread, they equal a shared queue. |
| A new instruction is sent at once, and a parked robot sends nothing | Any client could do that. |
| Servers cancel at a deadline of their own | It beat `timeout server` with `abortonclose`, 0.0356 to 0.0335 m per server-second, and is safe in a pool where some cannot cancel. |
| `balance first`, fastest servers first, on the mixed pool | 2,856 m against 2,684 with `leastconn`. |
| Ideal TCP | A message that loses packets costs one round trip. There is no slow start, and opening a connection costs no radio time. |
| No TLS, but for the CPU figure | Leash always encrypts. |

## Results

400 robots and 200 servers as real processes, seed 1, whole scenarios, on 32 AMD EPYC cores with
two to five fleets at once. No promise was broken. Leash is at commit 0a04ffb; its current figures
are in [figures-0.2.0.md](figures-0.2.0.md). Waits are `wait_max_s`.

| | empty: m per server-second (wait) | uneven: m (wait) | expiry 1,500: fresh share | real board: stops per 100 m (m) |
| --- | --- | --- | --- | --- |
| Leash | 0.225 (16.7) | 7,060 (24.6) | 0.982 | 8.6 (42,705) |
| pinned, 1 Hz | 0.029 (120) | 616 (150) | 0.942 | 14.5 (34,221) |
| round robin by each robot, 1 Hz | 0.013 (120) | 476 (150) | 0.465 | 25.0 (14,645) |
| HAProxy, 1 Hz | 0.029 (120) | 980 (110) | 0.968 | 13.2 (38,992) |
| HAProxy, tuned | 0.056 (117) | 2,233 (112) | 0.974 | 15.2 (39,512) |
| turns, tuned for empty | 0.233 (35.2) | 5,282 (51.0) | 0.234 | 25.6 (10,017) |
| turns, retuned | the same | 6,413 (57.8) | 0.944 | 22.8 (36,794) |

**Timers drive 3% farther than Leash on the empty scenario.** Identical robots that always want to
move are the case that a fixed rota solves. What timers cannot do is keep the wait: a robot that
makes no metre in its turn waits for another whole cycle. Shorter cycles did not help: 0.182 at 9 s
with a wait of 34.9 s, and 0.118 at 5 s with 41.9 s. No setting tried kept 18 s. The rota also has
to be retuned with the workload: the one that is best for the empty scenario loses 18% on the uneven
one, and three quarters at expiry 1,500.

Where the pool is not short, the best turn is no turn, and the peer that takes turns is just HAProxy.

The relays spent 14.5 ms of CPU for each metre of the empty scenario. Tuned HAProxy spent 40.3, and
74.5 with TLS on both sides (a later run, on a busy machine of the same kind). Where HAProxy drives
about as far as Leash it is much cheaper, without TLS: 4.0 with turns, and 0.46 against 2.8 at expiry 1,500.

## What the search showed

- At expiry 500 the best rate is every second frame, 7.5 Hz, because leases last about 130 ms. At
  5 Hz they do not join up, and turns fall from 0.188 to 0.052.
- Any queue hurts: 0.035 at 1 ms, 0.030 at 10 ms, 0.018 at 30 ms, 0.003 at 100 ms.
- Round robin through one HAProxy shows no queueing at all (0.030), because evenly spread requests
  reach each server evenly. The queueing that users fear needs each robot to rotate by itself.
- On the real board, sending again after an error and resting late servers (`observe layer7`) both
  looked promising. Neither drove farther than plain HAProxy.

## Wrong guesses, and doubts

- Tuning runs of 18 s understate everyone by a fifth to a third, since all robots start by turning
  on the spot. They only rank settings.
- Tuned HAProxy drove 2,856 m on the uneven scenario while tuning (seed 101, two fleets at once) and
  2,233 m in the comparison (five at once). The higher figure is the fair one to divide by: 2.5x.
- One tuning run of the real board, with resending, broke one promise. Its records were not kept, so
  the cause is not certain: see [stalls.md](stalls.md). `compare.py` now prints the audit's findings.
- The first TLS runs collapsed (0.037 with four threads, nothing with one), and were thrown out as
  unfair. Robots opened a new connection for each frame while HAProxy was still busy with earlier
  handshakes. They now open one at a time.
- With the machine's load above 100 from other work, Leash fell to 0.127 and 0.063, and HAProxy with
  TLS to 0.005. Comparisons need a machine of their own.

## With a dynamic batcher

For `scenarios/batching.toml`, each peer's server has a batcher like Triton's, with a largest batch and
a queue delay. HAProxy gives it one batch of requests at a time, or more with a timeout in the batcher.

- The queue delay must be long. With none, or 30 ms, a server's requests split into two groups that each
  wait for the other, and HAProxy fell from 8.3 to 1.5 m per server-second.
- Holding more than one batch never helped on a quiet machine. Nor did sending again.
- The optimum is narrow. At `batch_cost` 0.13 and batches of 10, turns drove 9.9 with every fourth frame
  and 3.4 with every fifth.
- The first search ran six fleets at once and overloaded the machine, so it served only to narrow the
  second. In the second, the host held up the first three runs of each HAProxy search.
- In each search one run skipped ticks, which breaks P4, while the machine's load was over 100. Their
  records were lost with the machine. The second is in 803864e's `sweep.csv`.
- Ten more HAProxy runs filled those gaps, and two of them were held up too. One of these settings,
  batches of 8, was therefore run in full. It beat the search's choice, and is the one to divide by.

Whole scenarios, seed 1, two fleets at once on 32 AMD EPYC cores, in metres per server-second (longest
wait). None broke a promise.

| `batch_cost` | 0.13 | 0.26 | 0.47 |
| --- | --- | --- | --- |
| Leash at 2e98caf | 13.55 (12.7) | 7.39 (12.9) | 4.60 (13.2) |
| Leash at 8aa0f43 | 10.66 (15.3) | 6.79 (15.9) | 4.47 (15.9) |
| HAProxy | 9.31 (15.1) | 4.14 (27.8) | 2.54 (43.1) |
| turns | 13.08 (11.5) | 7.40 (15.0) | 4.42 (30.4) |

A first pair of peers at 0.26 was held up by the host, and drove 3.57 and 6.22.

## Again, for 0.3.0

The table had the first release's robots. The peers link the lab's robot, so they needed no change to get
today's guard and ticks. A rota cannot follow demand, so a stronger rival was added, `asked`: HAProxy refuses a
turn's first request while it is full, by its request rate or its free slots, and the robot backs off.

Seed 1, two fleets at once on ten cores each of a 32-core virtual machine, alternately on 803864e and 726f3ca.
Cells are metres per server-second on each, and then the wait on each.

| | empty, 60 s | uneven | batching, 60 s |
| --- | --- | --- | --- |
| HAProxy | 0.053, 0.053 (60, 60) | 0.077, 0.077 (110, 110) | 9.66, 9.45 (13, 15) |
| turns | 0.231, 0.232 (34, 33) | 0.219, 0.221 (51, 51) | 13.74, 13.69 (11, 12) |
| asked | 0.237, 0.243 (60, 60) | 0.226, 0.226 (86, 85) | 12.86, 12.91 (29, 31) |
| Leash | 0.218, 0.230 (18, 17) | 0.250, 0.250 (23, 16) | 13.44, 12.98 (11, 15) |

- The new ticks moved no peer by more than 3%.
- `asked` drives furthest on `empty`, but some robot never made a metre. With `max_wait_s = 30`, Leash at
  ec09595 drove 0.259 (31 s), and 803864e 0.247 (33 s).
- The guess that `asked` would catch Leash on `uneven` was wrong. It gained 2% on the rota.
- **On `batching`, timers beat Leash, and so did 0.2.0.** At ec09595 Leash drove 12.59 and 11.10 on seeds 1 and 2,
  side by side, and turns drove 13.24 on seed 2. The host held up 803864e's pair, which drove 10.32 and 10.06.
  The cause of the 11.10 was not looked for.
- One run of turns on 803864e had a tick over 20 ms late. Its records were lost with the machine.

**The tuning is thinner than planned.** The grids in `tuning.py`, 72 settings, were run six fleets at once. The
machine's cores then waited for their host, nearly every run collapsed, and most broke P4, on both commits. On
726f3ca's forerunner, 9d258e4, many robots' loops did not start in time. Those runs were thrown out, and their
records were lost. Each peer instead ran in full at its earlier best or at two or three settings near it, and is
credited with its best. `asked` did best at the edge of its range on all three workloads, so it may have a few
percent more. The peers at 1 Hz were not run again on `uneven`.

## Again, for 0.5.0

The peers now cross the same token bucket as Leash, between network namespaces and with the kernel's TCP. A far pool delays their messages by the scenario's own `link` fault.
They were tuned again on seed 101, with about 100 settings: large fleets four at a time on an idle machine, and small ones on a busy one. [The figures of 0.5.0](figures-0.5.0.md#against-the-peers) have the comparison.

- Twice HAProxy's metres cannot be had on the link of 58 Mbit/s. At 1.15 Hz HAProxy does not fill it, and drives 90% of the ceiling.
- On 24 Mbit/s its optimum is a cliff: 368 m at 0.6 Hz, 314 at 0.69 and 2 at 0.75.
- On the far pool, the best was no turns, every fourth frame, two batches at each server, and a batcher that never waits.
- `uneven` had only one or two settings for each peer. Asked turns on `empty` did best at the longest back-off tried. They were not run on links or the far pool.

**Fleets side by side are not independent,** even on their own cores. These are Leash's metres in 36 s on seed 101, shortly before the release.

| large fleets at once | `empty` | `strict-board` | `batching` |
| --- | --- | --- | --- |
| simulated | 1,727 | 590 | 7,599 |
| one | | 571 | 7,581 |
| two | | 530 | 7,190 |
| three, on shared cores | 1,462 | 480 | 7,291 |
| four | 1,603 | 517 | 7,031 |
| four, with logs on a tmpfs | 1,640 | 520 | 7,059 |

The guess that the shared disk did it was wrong. In four of the five runs with two or three fleets, the site spread from one relay to four, with 311 to 711 moves where the simulator
has 5 at most. Why was not traced. With four large fleets and two small ones, the cores waited for their host, most runs collapsed, and 0.4.0 and a peer skipped ticks.
In another round, four fleets of Leash skipped ticks at the same instant, and the audit did not excuse them. All those records were lost with the machine.
