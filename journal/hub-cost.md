# A hub's cost when lines space packets out

Area: relay. Status: current.

## The problem

The aim was 1,000 driving robots on one core. [The relay's cost](relay-cost.md) had been measured with frames that come as one joined burst. A shop's line delivers a 24 kB frame as
21 packets over 10 ms, and the simulator's model said that a hub would then be 65% busy with 400 robots.

`relay_load` now has `--line-mbit-s` and `--pod`. All figures are for real processes on loopback, with lines of 20 Mbit/s, pods of eight, and three frames a second from each robot.
The host was an AMD EPYC virtual machine with a load of 35 to 60 on 32 cores, where one build's share of a core varies by a fifth from run to run. So they are indicative.

At first, 400 robots took 54% of a core, against 28% in bursts, and 1,000 took 82%, against 66%. The gap shrinks with load, since a busy relay finds several packets at each wake. So the cost was in waking.

## What was tried

Shares of a core, in two runs each, with the relay at real-time priority.

| | 400 robots | 1,000 robots | median time in the hub, at 1,000 |
| --- | --- | --- | --- |
| before | 49, 49 | 82, 81 | 0.4 ms |
| **at most 2,000 wakes a second,** reading 64 packets at a time | 39, 36 | 75, 69 | 1.0 ms |
| at most 1,000, reading 128 | 37, 31 | 65, 71 | 1.6 ms |
| before, with frames in bursts | | 63, 58 | 0.4 ms |

At usual priority and 1,000 robots, neither half gained by itself. The rest alone gave 79 and 81%, since a socket copies what it has read before each further 16 packets. The larger reads alone gave 85 and 84%. Neither gave 83 and 81%.

The loop sleeps outright, since a wait in `epoll` would be ended by each packet. Only lone pieces count toward the limit, so a site whose frames come in bursts, or seldom, waits no longer than before.
Half a millisecond was chosen over a whole one because a hub times a frame's packets to learn its line's rate, and the further gain was within the spread.

The final build ran alternately with the old one:

| | before | after |
| --- | --- | --- |
| 400 robots | 60, 64, 55 | 43, 38, 39 |
| 1,000, after a warm-up of 16 s | 89, 84, 83, 80, 80, 85 | 68, 80, 74, 76, 74, 78 |
| their share of fresh ticks, in % | 99.0, 99.2, 99.5, 99.5, 99.4, 95.4 | 99.5, **92.3**, 99.5, **70.7**, 99.4, 99.2 |
| 1,000, after 7 s: fresh ticks | 99.9, 99.9, **71.4** | 99.6, **83.1**, **68.6** |
| 1,000, in bursts | 70, 69, 66 | 66, 66, 72 |

## What stands in the way of more

**A hub of 1,000 has no time to spare on this host.** In the bold runs it had fallen behind and cut its turns. Of all runs with 1,000 robots on lines, 4 of 15 with the rest and the larger reads had under 93% of fresh ticks, and 4 of 16 with neither. Their causes were not traced.
So both builds were stopped for 0.12 s on purpose. Each shed about 35,000 packets, cut its driving robots to 700 or fewer, and took about 5 s to recover, for 91% of fresh ticks.
Second by second before the stop, the old build was 53 to 76% busy and the new 61 to 81%. In a pair with no stop, they were 60 to 89% and 56 to 84%.

The profile is now flat: OpenSSL 33%, `sendmsg` 17% with its delivery on loopback, `recvmmsg` 10%, copying 6% and steering 4%. Each byte is opened and sealed once, and a record layer of our own is ruled out.

## A second look

The same load of 1,000 robots ran on a host with a load of 22 to 54. The hub's share of a core for the same work varied from 60 to 80%, with the host's other work.

| condition | runs | under 95% of fresh ticks |
| --- | --- | --- |
| stolen time under 1%, at usual priority | 6 | 0 |
| the same, at real-time priority beside a busy loop | 2 | 1 |
| `perf` sampling the hub | 5 | 5 |
| 30 to 39% of its core stolen | 2 | 2 |

So a hub falls behind once anything takes about a fifth more of its core. The sixth sampled run lost its line of figures, and four runs that shared the core with another test are left out.

| part | share of the hub's time |
| --- | --- |
| OpenSSL, opening and sealing 21 packets a frame each way. The cipher is 12 of the 30 | 30% |
| `sendmsg`, with its delivery on loopback, and `recvmmsg` | 22% |
| steering and sweeps | 11% |
| copying | 7% |
| the heap | 6 to 7% |

| tried | gain | kept |
| --- | --- | --- |
| Packets that wait are copied into a pool | The heap's share fell from 7.0 and 6.1% to 4.4 and 4.3%. That is too little to see in the total | yes |
| Intel's TBB allocator, or glibc's without fast bins, beside an unchanged hub on one core | None, within a noise of 5% | no |

**The headroom is still missed.** Half of the time is the library's and the kernel's cost for each packet. Fewer, larger records between a hub and its pod would save up to a tenth, but need a second layer of cutting, and were not built.
Runs that had fallen behind sent up to a tenth more bytes for each frame, most likely since robots take the hub's shedding for loss. That was not traced. The pod was not profiled.

A fleet that starts together met another limit: each robot dials every listed hub, and a hub greeted 500 a second after its first 8,000. A handshake that proves a key now uses none of that, unless the same node has had four lately.
One hub linked 10,000 robots in 9.6 s against 10.8, in one run each, where it also had to serve them all. No larger fleet has run since.

## The simulator's model

It charges 45 µs for each wake, and knows no limit on wakes. It gives 45% with 100 robots, 65% with 400 and 85% with 780, where a real hub now takes about 40% with 400 and 75% with 1,000.
So simulated hubs throttle, and split their cells, at about half the robots that real ones would. The model was left as it is.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A hub

A shop's line spaces a frame's packets out. Where such packets would wake a relay over 2,000 times a second, the relay lets them gather for up to 0.5 ms.

### The figures

```sh
build/bench/relay_load/relay_load --hub --line-mbit-s 20 --robots 1000 --servers 12 --pod 8 \
  --batch 5 --median-ms 57 --threads 3 --warmup-s 16 --duration-s 4
```

| robots that all drive, at three frames of 24 kB a second | share of a core | time in the hub, median |
| --- | --- | --- |
| 400 | 38 to 43% | 0.7 to 1.0 ms |
| 1,000 | 66 to 80% | 0.9 to 1.2 ms |
| 1,000, whose frames come in bursts | 66 to 72% | 0.6 ms |

These are from an AMD EPYC virtual machine whose other cores were all busy. There a hub with 1,000 robots has little time to spare. It fell behind and cut its turns in a quarter of the runs,
and for about 5 s after a stall of 0.12 s. A zone that has hubs in reserve gives each at most 600 on average.
