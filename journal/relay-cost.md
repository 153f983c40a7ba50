# The cost of a relay

Area: relay. Status: current.

The targets for one core were 400 robots sending every frame (aim 1,000) and 1,250 paced (aim 2,500),
with 2 ms in the relay at p99 (aim 0.5). A lone relay at expiry 500 meets all three, and none of the
aims: 2,500 robots keep up in most runs, but with a p99 of several milliseconds. With standbys, or at
expiry 1,500, 1,250 robots keep up and miss the time. The table is in docs/relay-cost.md, and
[overload.md](overload.md) has what happens beyond it.

## Where the time goes

`perf` on a paced relay of version 0.1.0 with 1,250 robots, on a busy machine:

| | share |
| --- | --- |
| kernel, mostly `sendmsg` and its delivery on loopback | 38% |
| OpenSSL | 27% |
| Leash: finding a link's state | 11% |
| Leash: pacing, every 25 ms | 6% |
| Leash: the rest | 10% |
| libc (copying bytes: 2%) and protobuf | 7% |

The profile is flat. The largest single function is one hash look-up, at 4%, which points to cache
misses: each of about 19,000 small messages a second touches a different session.

## The p99

Timers around the periodic work showed it holding the loop for 1.4 ms ten times a second: 0.45 for the
sweep, 0.7 to share out and pace, and 0.25 to ask for frames. Nearly all of it was cache misses.

| change | longest hold |
| --- | --- |
| at first | 1.4 ms |
| links side by side in a pool, and a robot's profile inside its link | 0.85 ms |
| the three as separate turns of the loop | 0.35 to 0.6 ms |

In six alternating runs the p99 went from 2.6 ms (2.0 to 4.8) to 1.3 (0.6 to 3.1), with the same CPU.
In three with two relays it went from 3.7 (3.5 to 7.2) to 2.9 (2.2 to 5.0). Pacing a slice of the robots
at a time would shorten the hold further, but turns are decided by comparing all robots.

At 2,500 robots the holds had grown again, to 2.0 ms for a steering and 2.7 for a sweep, which walked the robots nine times and the servers eight.

| change | what it gave | kept |
| --- | --- | --- |
| a sweep in three steps, 4 ms apart | its longest hold is about 1 ms | yes |
| walks follow a vector, and not the map's own list | finding the able robots fell from 0.38 ms to under 0.15, and so did dropping stale frames. Walks with more work gained a tenth to a quarter | yes |
| steering 25 µs less often for each robot, beyond 800 | with 1,500 that all drive, 26 times a second in place of 46, which saves about 4% of a core. Fresh ticks stayed at 99% | yes |
| huge pages, a third time | the periodic work fell from 7.6% of a core to 6.9, for a quarter more memory | no |

The host was too busy to show these in the p99, which ranged from 5 to 24 ms with or without them. Without real-time priority, waits for the core alone add 4 ms to one echo in ten.
What is left is OpenSSL (27%), the kernel (19%), and copying and allocating (14%).

Alternately with 0.4.0, under today's robots and servers, at real-time priority:

| load | 0.4.0: CPU, p99 in ms, robots on a plan | now |
| --- | --- | --- |
| 2,500 robots | 75%, 30, 362; 77%, 35, 355 | 69%, 15, 389; 70%, 17, 392; 67%, 24, 379 |
| 1,500 at expiry 1,500 | 68%, 26, 1,471; 86%, 161, 560 | 43%, 7, 1,478; 46%, 6, 1,479; 46%, 5, 1,478 |
| 1,500 that batch | 78%, 41, 1,244; 86%, 39, 1,275 | 72%, 47, 1,410; 68%, 79, 1,308; 81%, 76, 1,390 |
| 4,500 that batch | 100%, 391, 94; 96%, 386, 207 | 84%, 57, 1,428; 88%, 59, 1,636; 90%, 77, 1,320 |
| 600 with 240 kB frames | 75%, 6, 93; 73%, 7, 92 | 72%, 11, 93; 74%, 11, 91; in a third run the relay did not start |
| 1,200 with 240 kB frames | 86%, 66, 94; 84%, 72, 70 | 83%, 45, 91; 79%, 17, 126; 84%, 70, 83 |

## A second try for 2,500 robots

The aim was 70% of a core, with a p99 of 5 ms. At full throttle the relay sends 16,000 messages a second and receives 11,000. Of its time, OpenSSL takes 32%, `sendmsg` 13%, parsing 6%, copying 6%,
steering and sweeps 8%, and the thread that samples it for operators 4%. No steering or sweep held the loop for over about 2.5 ms. The runs with a p99 over 30 ms also have fewer robots on a plan,
as when the relay sheds turns. So the tail follows from the load.

Twelve variants ran four times on EPYC cores, four at once. Six of them:

| variant | CPU, % | robots on a plan | p99, ms | kept |
| --- | --- | --- | --- | --- |
| unchanged | 75–87 | 305–385 | 5–43 | |
| huge pages | 75–86 | 359–392 | 5–12 | yes, for 15% more memory |
| no sampling | 77–84 | 304–393 | 6–45 | no |
| time slices of 100 µs for the loop | 82–84 | 279–327 | 9–64 | no |
| huge pages, and a throttle from 50% busy | 84–87 | 349–387 | 6–11 | from 60% |
| that, and prefetching each link's state | 83–89 | 341–383 | 7–19 | no |

The throttle was at its longest in those runs, so its threshold changed nothing. But it steers the relay to that threshold, and waking and sampling come on top. At 70% no saving could have met the aim.

Counting packets by size found 1,100 a second each way that only offered the list of withdrawn keys. Two ends that know that they agree now offer it every 16 s, and at once when either list changes.
Hearing the peer's list is not enough: a server whose own offers were lost would go unused for those 16 s.

All three changes together, alternately with 0.4.0, on EPYC cores and with no real-time priority. The rarer offers were not timed by themselves. Two runs of three meet the aim.

| load | 0.4.0: CPU, p99 in ms, robots on a plan | now |
| --- | --- | --- |
| 2,500 robots | 82%, 15, 381; 88%, 47, 309; 85%, 53, 247 | 66%, 3.5, 394; 79%, 26, 313; 67%, 2.4, 396 |
| 1,500 at expiry 1,500 | 79%, 23, 1,476; 79%, 47, 1,463; 83%, 61, 1,465 | 51%, 2.4; 58%, 3.2; 55%, 3.5; each with 1,479 |

## Memory

A soak's relays gained 5%. Counting the heap's bytes in use beside resident memory showed that part
was a high-water mark and part was not, and heaptrack named the rest: a relay with 60 links held 90
sessions. A handshake that the dialler gave up at its last step left 55 kB that nothing ever freed, up
to four times for each name. The earlier test of 12,000 restarts had missed it, as those handshakes
completed. Such a session now lasts 5 s. Each robot's last frame was also kept for good; freeing it
took a relay with 1,250 robots from 134 MB to 115.

One run of each, at the same time, of `soak.toml` cut to 60 robots and 30 servers. The figures are
means over three minutes, in kB, of the two relays that never restart:

| | minutes 3 to 6 | 9 to 12 | 27 to 30 |
| --- | --- | --- | --- |
| before, heap in use | 5,702 and 6,087 | 5,951 and 6,265 | 7,891 and 6,738 |
| after | 5,267 and 5,661 | 5,203 and 5,842 | 5,361 and 5,737 |
| before, resident | 19,127 and 18,941 | 19,522 and 19,349 | 21,199 and 19,629 |
| after | 18,526 and 18,465 | 19,096 and 18,981 | 19,144 and 19,076 |

## What was tried

Three runs of each, alternately, with 400 robots sending every frame and with 1,250 paced.

| change | result | kept |
| --- | --- | --- |
| plans and heartbeats overtake frames | cameras in step: answers' p99 fell from 17–22 ms to 1.8–2.2; frames' p99 rose from 24–27 ms to 35–47 | yes |
| sessions share OpenSSL's buffers, to keep them in the cache | measured together with the above: 139 MB became 116, but CPU rose from 47% to 53%, and from 57% to 63% | no; it was also unsafe (transport.md) |
| huge pages for the heap, tried twice | CPU within the spread; 20 to 30% more memory | no |
| one pointer fewer to a link, and no look-up for a reply | their share of the profile fell from 3.7% to 2.5%; too small to see in the total | yes |

Segmented sends and batched, joined receives were there from the start. Frames that come packet by
packet cost 60% of a core in place of 50%.

Not built:

- **Fewer copies.** A frame is copied five times, and all of that is 2% of the profile.
- **A second socket for urgent packets**, steered by length. A heartbeat could then overtake more
  than the 64 packets that DTLS allows, and large frames would be lost.
- **Dropping unwanted frames before decrypting them.** It would help only `uplink = "all"`, which
  exists for comparison.
- **Flat hash maps.** Look-ups are now 4% of the profile, which is not worth another library.
- **Our own record layer** in place of OpenSSL's. No speed is worth that risk.

What is left to gain is in sending fewer heartbeats and offers, which trades against failover time.

## Before the value-and-price scheduler

The medians of three runs at 38bda4f, with 1,400-byte packets. Rows marked * ran without real-time priority;
without it even 200 robots had a p99 of 1.2 to 3.3 ms. They were not timed alternately with the figures in
the manual, and the load's own logic has changed since, so small differences mean nothing.

| robots for each relay | options | CPU, % of a core | time in the relay, p99, ms | memory, MB | keeps up |
| --- | --- | --- | --- | --- | --- |
| 400 | | 35 (31–37) | 0.59 (0.47–2.0) | 47 | yes |
| 1,250 | | 72 (64–75) | 1.3 (0.61–3.1) | 115 | yes |
| 1,250 | `--relays 2` | 72 (70–82) | 2.9 (2.2–5.0) | 200 | yes |
| 1,250 | `--expire-after-ms 1500` | 84 (79–90) | 3.5 (2.0–15) | 136 | yes |
| 2,500* | | 86 (81–88) | 9.0 (3.7–42) | 219 | 11–16% fresh |
| 4,000* | | 87 (86–87) | 5.2 (3.8–6.7) | 336 | 8–10% fresh |
| 6,000* | | 85 (84–89) | 9.6 (9.0–10) | 481 | 3.5–4.3% fresh |
| 400 | `--uplink all` | 49 (44–54) | 0.92 (0.59–1.9) | 56 | yes |
| 400 | `--uplink all --single-packets` | 62 (59–68) | 0.71 (0.52–0.75) | 63 | yes |
| 700* | `--uplink all` | 72 (71–82) | 0.97 (0.65–2.7) | 85 | yes |

With 400 cameras in step and `uplink = "all"`, 99% of answers pass within about 2 ms while frames wait
up to 45.

A lone relay has time for about 400 robots on a plan at expiry 500. With 4,000 robots it keeps 320 to
390 on a plan, and with 6,000 it keeps 210 to 260. In both cases 99% of echoes take under 8 ms.

Robots and servers from before 38bda4f ignore a respite. 4,000 of them filled a lone relay's core, and the
fleet stood.

## Release 0.2.0

Each row is the median of three runs, with the range, on a 32-core AMD EPYC virtual machine with OpenSSL
3.0. Frames are 24 kB, and there is one server for two robots. Other work overloaded the machine and at
times starved the load's threads, so the p99 and the fresh ticks read worse than a quiet machine's would.
A relay that keeps up gives about 15% fresh ticks at expiry 500, and 99% at 1,500.

| robots for each relay | options | CPU, % of a core | time in the relay, p99, ms | memory, MB | fresh ticks, % |
| --- | --- | --- | --- | --- | --- |
| 400 | | 21 (19–24) | 1.3 (1.1–21) | 55 | 13.5–14.6 |
| 1,250 | | 56 (53–62) | 2.7 (1.6–71) | 132 | 12.5–14.2 |
| 1,250 | `--relays 2` | 71 (68–75) | 5.3 (2.0–113) | 223 | 11.4–15.1 |
| 1,250 | `--expire-after-ms 1500` | 73 (69–75) | 38 (1.2–122) | 153 | 91–99 |
| 2,500 | | 74 (70–79) | 4.1 (3.4–126) | 238 | 7.4–14.2 |
| 4,000 | | 88 (83–92) | 11 (8.9–106) | 361 | 6.2–11.7 |
| 400 | `--uplink all` | 44 (34–46) | 0.68 (0.30–1.3) | 58 | 14.3–15.0 |

### Radio

Pacing the uplink saves seven eighths of the bytes: `relay_load` counts 46 kB of UDP payload a second for
each robot, against 379 with `uplink = "all"`. It costs no metres: `leash sim` of the empty scenario with
seed 21 drives 5,492 m paced, and 5,478 m with every frame sent.

On a lossy link a frame gets Reed-Solomon parity, sized from the loss that its receiver measures. At
2% loss it adds a fifth to the bytes, and the simulated fleet keeps 99% of its metres.

### Against a load balancer

Relay CPU for each metre driven in the empty scenario, from `bench/peers/compare.py` at 38bda4f:

| | CPU, ms a metre |
| --- | --- |
| Leash's four relays, encrypted | 14.5 |
| HAProxy at its best request rate, without TLS | 40.3 |
| HAProxy at its best request rate, with TLS (on an 8-core machine, where Leash takes 16.0) | 58.8 |
| HAProxy with robots that take turns by their own timers, without TLS | 4.0 |

At expiry 1,500 Leash takes 2.8 ms and HAProxy 0.46. Leash sends many more small packets: the
heartbeats and offers that make its failover fast.

## Mistakes in measuring

- The load's threads slept, and the relay paid about a fifth of its time for waking them. They now
  spin. Then they shared the relay's CPU, and answers' p99 was 1.5 to 7 ms. The relay now has its own.
- A frame's time included its wait for a slot, which put p99 at 8 to 18 ms.
- A warm-up of 6 s was too short: after a cold start, pacing took 10 s and more to fill the pool.
- Other work on the relay's CPU took it for 3 to 5 ms at a time, even at the lowest priority, and hid
  every gain in the p99. Real-time priority ends that, but is throttled above 95% busy.
- HAProxy with TLS has no fair figure yet. Its one full run here was on a busy machine and drove only
  195 m, which made its cost look like 475 ms a metre. The docs compare with HAProxy without TLS,
  which can only favour it.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What a relay costs

A relay is one thread, and a core paces **2,500 robots** on a short pool, or about 1,500 that all drive. A site gives each relay
[at most 600](../docs/deploy.md#relays-that-steer-and-reserves) while it has reserves, so that one can take over a
neighbour's. The figures on this page were measured before this release's last fixes.

### Measuring it

A relay uses huge pages where the kernel allows, for about 15% more memory.

```sh
cmake -B build -DLEASH_TESTS=ON && cmake --build build --target leash relay_load
build/bench/relay_load/relay_load --warmup-s 18 --duration-s 5 --threads 4 --robots 2500
```

`relay_load` drives `leash relay` over loopback with the shipped robot and server logic. Time in the
relay is a frame's plus its plan's, without the wait for a slot. A network card that does not join a
frame's packets costs about a quarter more CPU (`--single-packets`). `--batch`, `--slots` and `--busy-loops` give it batching
servers, wide ones, and a shared core.

Each robot sends and receives 38 kB a second, against about 380 with `uplink = "all"`. At 2% loss, parity
adds a fifth.
