# One scenario on many machines

## The problem

On loopback no packet meets an MTU or a real partition, all clocks are one clock, and "power loss" is
a wrapper's opinion of what a disk keeps. One machine also holds only an eighth of the largest fleet.
Runs on real machines had to be judged by the same audit, without giving the test a control channel
that a partition would break.

## Options

None of the losers was built; each fails on a fault that the runs must include.

| question | rejected | chosen |
| --- | --- | --- |
| Who makes the faults? | A leader that sends commands: it cannot reach the far side of a partition. | Each machine follows the whole scenario alone. |
| When does the run start? | A wall-clock time on the command line: skewed clocks are one of the faults. | All call machine 0 over DTLS, and keep the answer with the shortest round trip. |
| Where is the physics? | On one machine: a cut network would then cut a robot from its own motors. | Beside the robots that it moves. |
| How does the witness survive a power cut? | A write for each command, 20,000 a second, which still loses the commands in flight. | Its rings are in a file on a tmpfs. It notes a whole state every 4 s, and replays from there on `--rejoin`. |

The last is a compromise. The cut kills every process and drops the disk's unsynced writes, but the
kernel lives on. A cut of the whole board needs a witness outside it, such as a real base's own log.

## Faults, on 11 machines

The faults are listed in docs/running.md. These are all three runs, each of 170 s:

| code | expiry | broken | `fresh_share` | m per server-second | missed ticks | unconfirmed commands |
| --- | --- | --- | --- | --- | --- | --- |
| even pacing, no disk stall | 1,500 | 0 | 0.958 | 1.806 | 54, timer held up too | 1,877 |
| turns | 500 | 0 | 0.141 | 0.196 | 0 | 271 |
| turns | 1,500 | 0 | 0.955 | 1.803 | 0 | 2,040 |

The unconfirmed commands are the last ones before each power cut, which the log lists as candidates.

## 10,000 robots, on 115 machines

All runs of `scale-10000-failover.toml`, none with a broken promise:

| code | m per server-second | time to full `fresh_share` | largest relay | missed ticks, timer held up too | rate in the first two seconds after 10 relays died |
| --- | --- | --- | --- | --- | --- |
| even pacing, relays on 2 cores | 0.041 | 35 s | 303 MB | 13,703 | 85%, 65% |
| turns, relays on 4 cores | 0.248 | 2 s | 94 MB | 43 | 85%, 93% |
| the same again | 0.246 | 2 s | 95 MB | 31 | 86%, 95% |
| overload damped, other machines | 0.247 | not read | 108 MB | 4 | 89%, 98% |

In the first, robots sent 55 GB of which servers got 24, and each relay's socket dropped about a
tenth of its packets. Three things changed before the second: pacing asked only for frames that it
would use, plans and heartbeats overtook frames inside a busy node, and the relays' machines had
room for their tunnels. Their shares of the gain were not separated.

## What failed

**Overload fed itself.** On one machine 1,200 robots drove at 0.241 m per server-second, and 2,000 at
0.003, with the pool idle. A smaller case showed why: four relays that needed 0.9 of a core were given
two thirds of one, and `fresh_share` fell from 0.99 to 0.00, not to 0.7. Each overloaded relay told
robots to go elsewhere. They all did, every 1.5 s, and the handshakes kept every relay overloaded.
Recovery took 12 s after the processor came back. Relays no longer cause that storm of dials, but
2,000 robots on a busy 32-core machine still do not drive. The promises held throughout.

**A first 10-minute run stood still for 130 s** with no warning from any node. It coincided with a
test that saturated two of the machine's processors with real-time threads, which probably starved
the file system's own threads and so every robot's sync. That was not proven. No tick was missed but
74 that the bare timer also saw, and the repeat drove evenly.

**Fault times were wrong.** An outside reader of `faults.csv` found two missed ticks before each kill.
All targets had been signalled at once, but each was stamped after the one before had been reaped, up
to 60 ms later. Each is now stamped at its own signal.

## Memory

In two runs of `soak.toml`, the two relays that are never restarted grew between minute 5 and the
end: from 20,810 to 21,556 kB, and from 23,136 to 24,322 kB. Both also fell at times. To tell a leak
for each session from a rising high-water mark, 40 robots were restarted every 2 s and 15 servers
every 3 s for 8 minutes, about 12,000 starts and five times as many as in a soak. The relays went from
17,558 to 18,400 kB, no more than in a soak, so we took it that sessions were not what grew. That was
wrong, as a heap profile showed: see [relay-cost.md](relay-cost.md#memory).
