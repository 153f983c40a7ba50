# The simulator's speed

Area: lab. Status: current.

## The problem

Pacing is tuned in the simulator and faults are searched for in it, so its speed bounds both. The
aims were 15 s of one core for the everyday fleet, and ten minutes for three minutes of 10,000
robots. The first version took 26 s, and 10 s of 10,000 robots took 117 s.

All times here are from a 32-core AMD EPYC virtual machine that other work kept busy. Two runs of one
binary differed by up to 50%, so small gains could not be told from noise. Two binaries that share one
core meet the same noise, and that resolves about 1%.

## What was tried

The profile was flat, with trivial getters at the top. 20 robots for 800 s took 3 s, and 400 robots
for 40 s, the same work, took 7 to 10 s: the time went on cache misses.

| change | result |
| --- | --- |
| A calendar queue for the binary heap, fetching the next events' memory ahead, writing records in batches, and a channel's id kept beside it | with huge pages, 10 s of 10,000 robots fell from 130 s to 82 s; kept |
| Huge pages for the heap | 11 to 16% on the everyday fleet; kept, though it reaches only the main thread's arena, and so not a large fleet's shards |
| A relay's links side by side, and frames freed once they are stale | 3%; kept |
| mimalloc | 1 to 4%; dropped |
| Serving a standing robot's ticks and frames in a batch when something else wakes it | kept; it applies to the 85% of robots that wait for a turn |
| 16 shards that run 100 µs by themselves and then swap packets in a fixed order | 82 s fell to 27 s on 8 threads; kept |
| `-fno-semantic-interposition` | 14% on the fastest of eight runs; kept, for the whole product |
| Link-time optimisation on top | nothing measurable, for a link of minutes; dropped |
| Frames without their bytes | not tried: pieces, parity and checksums are part of what is tested |

Shards spend over a third of their time waiting for each other, because one relay's pacing pass is
as long as a whole round. A longer round would cure that, but needs a slower wired link than real
ones are.

## A wrong guess

A robot was first allowed to doze only if its next tick was under 10 ms late, and an assertion
checked that this stayed so. The search found a robot that thawed 9.9 ms late and crossed the line
while it dozed. The rule now looks at when the tick is due, which does not change.

Each thread first had fixed shards. With twice as many runnable processes as cores, every round then
waited for whichever thread had no core, and 8 threads were slower than one. Threads now take any
shard that is left, so a round waits only for work that has begun.

## Half as fast in 0.2.0

The second scheduler made the everyday fleet take 1.5 to 2 times as long. The expected gain of a call was
16% of the time there, and 30% on drawn sites. No other function but `memmove` had over 2%. Each row below
is from builds that shared one core, on the everyday fleet.

| change | result |
| --- | --- |
| The expected gain with its divisions hoisted | nothing; dropped |
| The same, weighing four first ticks at once in floats | 2.5 times as fast, within 0.1% of the old sums; kept |
| Packets that reuse their memory, a cache of the last robot's record buffer, and no allocation in the audit's lookup | nothing, together; dropped |
| glibc without fast bins; with a larger thread cache | nothing; 2%; dropped |
| mimalloc, jemalloc, tcmalloc | 3%, 5% and 3%, not worth a dependency |
| Link-time optimisation | 2%; dropped again |
| Fetching all 13 kB of a robot's process ahead | nothing; dropped |
| No fetching ahead at all | 1 to 3% slower, so it stays |
| Ending the forecast of a cruise once its calls repeat; keeping it for 6 s in place of 2 | 5% and 1% on drawn sites; dropped |
| Frames of 1 kB, to bound what leaving out their bytes could gain | 8%; not built |

The profile put 9% in `malloc` and `free`, and we expected most of that back. A run of 25 s has only a million
events, of about 5 µs each, over 80 MB. We take it that removing one cache miss mostly moves the wait to the
next, but did not show that.

So most of the loss stands. Sharing one core, the everyday fleet took 9.7 s with 38bda4f, 14.4 s with 803864e and
13.9 s with the counting scheduler. Seven drawn sites took 11.4, 16.0 and 15.1 s.

### A second try, for 0.3.0

We grouped both profiles by namespace. Of the 3.9 s that the everyday fleet had lost since 38bda4f, 1.7 s was in the
relay and about 0.9 s in the server's curve of call times, whose cost was spread over a sort, `log` and itself. The
rest was a little more of everything that handles a message. On one drawn site the relay took 63% of the time.

| change | result |
| --- | --- |
| The curve keeps its times sorted, and takes one power for 128 logarithms; parity and schedules reserve their lists; a page of events is filled in order | 3% on runs of 40 s; kept |
| A channel's state in place, messages parsed on the stack, records written by the batch | 1 to 4%; kept |
| jemalloc with huge pages; mimalloc; tcmalloc | 7 to 9%; 5 to 7%; 1 to 12%. Dropped: `leash run` shares the program, and would measure nodes on another allocator than they ship with |
| Profile-guided and link-time optimisation of a unity build, with g++ 12 | 10%, of which about half came from a compiler bug that dropped the motors' records (below). Dropped |

Each kept change left the logs and figures of a seed as they were. Sharing one busy core, in seconds of CPU:

| | 38bda4f | 803864e | before | after |
| --- | --- | --- | --- | --- |
| the everyday fleet | 12.9 | 21.2 | 20.4 | 18.3 |
| `batching.toml`, 30 s | | 11.2 | 11.9 | 10.4 |
| site 7 | 2.0 | 3.6 | 3.3 | 2.9 |
| site 12 | | 4.0 | 3.7 | 3.6 |
| site 3 | | 5.9 | 5.5 | 5.8 |

The last column also has other changes to the relay and the server. The simulator still takes 1.4 to 1.5 times as long
as the first release's.

### The optimised build that recorded no motors

The audit of that build said "the physics left no record", and we first blamed its reader, and aliasing. But it
audited another build's folder well, and no build could audit its own. In its disassembly `Body::show` made no call to
`Witness::see`, a virtual function whose base version is empty. One caller passes a plain `Witness`, and g++ 12.2 had
taken that for the only one.

Twenty lines with no undefined behaviour do the same under `-flto -fprofile-use`, and are clean under the sanitizers.
`-fno-devirtualize` or `-fno-ipa-cp` mends it, and so does leaving out either flag; `-fno-strict-aliasing` does not. The
log's visitors have empty virtual functions too, so the build adds `-fno-devirtualize` whenever it sees such flags.
The optimised build then wrote the same folder as a plain one, byte for byte, for a fleet of four.

The audit had refused that run only because the trips were missing too. With trips and no commands, a run of under ten
seconds would have passed, and so did logs with no records. The first now breaks P5, and the second is an error.

## The processor's costs

They are fitted to the real relay of 38bda4f, with one server for two robots:

| robots on one relay | real, % of a core | simulated |
| --- | --- | --- |
| 400 | 35 | 30 |
| 400, `uplink = "all"` | 49 | 52 |
| 700, `uplink = "all"` | 72 | 70 |
| 1,250 | 72 | 68 |
| 1,250 at expiry 1,500 | 84 | 88 |
| 2,500 | 86 | 77 |
| 4,000 | 87, with 8 to 10% fresh ticks | 87, with 10% |

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Faults

A site keeps most relays in reserve, so `relays:steering` names those that have robots when the fault
is made, `relays:steering:0` the first of them, and `relays:steering:25%` a quarter. A relay with one robot to another's five, or with under a quarter
of the mean load of those at its place only shelters strays, and is left out.

### The simulator

It runs the shipped logic of relays, servers and robots. With one build, one scenario gives one folder,
byte for byte. Simulated links carry a fixed name in place of the build's, so another commit with the same logic gives the same figures.
A fleet of 2,000 nodes or more, or of 500 with places, uses up to 16 cores (`--jobs`), with the same result. The
everyday fleet needs 0.13 GB of memory, and 10,000 robots 2.3 GB.

- **Links** have a handshake, a replay window and an 8 MB buffer, but no cryptography. Relays and servers
  are 0.1 ms apart.
- **Disks** sync in 0.5 to 1.5 ms, plus `sync_ms`.
- **Ticks** run 0.08 ms after they are due.
- **Processors.** Each node has one core. Waking costs 45 µs, a message 12 µs, each of its packets 0.6 µs
  and a handshake's flight 100 µs. What arrives meanwhile waits, or is shed. Work that sends nothing is free.

Real processes on one machine take about 0.8 ms longer from frame to motor, and so drive a few percent
less far. A busy machine loses more. [`[network]`](../docs/scenarios.md#network) covers the delays between machines, but not their
stalls. Compare several seeds.

### The test equipment

Both commands share it. Robots are differential-drive and do not collide. A trip leads to a goal on a
random bearing, and ends within 0.5 m of it. The base discards a late command, and brakes by itself
when one lapses. The fake model sees a JPEG, the pose, the velocity and the instruction. It sleeps, then
returns 20 velocity steps of 100 ms. Nothing outside it learns a latency beforehand.
