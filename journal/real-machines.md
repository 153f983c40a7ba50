# One scenario on many machines

Area: lab. Status: current.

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

The faults are listed [below](#on-several-machines). These are all three runs, each of 170 s:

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

## The new scheduler, on 175 machines

These ran on 175 virtual machines with AMD EPYC processors: 100 of 4 cores with at most one relay each,
50 of 6 cores with 200 robots each, and 25 of 4 cores for the servers. Tunnels join them, with a
1,500-byte MTU and a round trip of about 2 ms. The tunnels use the machines' own cores, and one
machine's processor may be up to twice as fast as another's. Each machine ran this command, and
`leash audit` read the 175 folders:

```sh
leash run scenarios/scale-10000-batching.toml --keyring keyring.toml --machines "$all" --me "$me" \
    --out /dev/shm/out --memory /dev/shm/fleet --disks /mnt/tested/run \
    --place relays=0-99 --place pickers=100-149 --place pool=150-174
```

No promise was broken and no tick was missed. Each large column is one run. The first column is three
seeds, on nine of the 4-core machines. Processor and network figures are means over the whole run,
from `usage` in the report.

| | `batching.toml` | `scale-10000-batching.toml` | `scale-10000-routes.toml`, with the faults below | `scale-10000.toml` |
| --- | --- | --- | --- | --- |
| commit | 59c81fa | 74303d7 | 59c81fa | 59c81fa |
| robots, servers, relays | 400, 15, 4 | 10,000, 375, 100 | 10,000, 375, 100 | 10,000, 5,000, 40 |
| model | 72 ms, batches | 72 ms, batches | 72 ms, batches | 300 to 430 ms |
| `warmup_s`, `duration_s` | 20, 60 | 20, 60 | 15, 80 | 20, 160 |
| `metres_per_server_s` | 12.7 to 13.1 | 12.8 | 15.0 | 0.267 |
| `wait_p99_s` | | 12 | 14 | 33 |
| `wait_max_s` | 11 to 12 | 17 | 20 | 80 |
| busiest relay's share of a core | 17 to 19% | 28% | 27% | 43% |
| largest relay | 38 MB | 56 MB | 62 MB | 121 MB |
| a relay receives, Mbit/s | 81 to 105 | 81 | 94 | 103 |
| a server receives, Mbit/s | 13 to 15 | 13 | 13 | 0.65 |
| commands audited | 1.6 million each | 40 million | 47 million | 90 million |

The batching fleet drives as far for each server at 10,000 robots as at 400, but its longest wait is
past the 15 s that pacing aims for. In `scale-10000.toml` the longest waits are for a first turn, when
the whole fleet starts at once: a few robots stood for 100 s, warm-up included.

**Faults under 10,000 robots**

`scale-10000-routes.toml` has eased stops, chained trips and speed limits, and a fifth of its robots
have expiry 1,000. No robot rests, and the pool is 92% busy. These faults were made outside Leash:

| at | fault | effect |
| --- | --- | --- |
| 25 s | All that one relay sends takes 60 to 100 ms more, until the end | its robots move to other relays; the fleet's rate does not change |
| 43 s | The machines are split in two halves for 10 s | the fleet drives 77% and 80% as far in the first two seconds, and 96% in the third |
| 66 s | Power loss under 1,000 robots, 5 relays and 30 servers, with unsynced writes dropped; back after 5 s | 88% at worst, and the full rate 3 s after they are back |

[The outside check](../tools/outside/README.md) also judged every robot of that run, and found no
broken promise.

These are all the runs. None broke a promise or missed a tick.

| scenario | commit | m per server-second | `wait_p99_s`, `wait_max_s` | robots on a relay | server time against weight, by relay | busiest relay's share of a core |
| --- | --- | --- | --- | --- | --- | --- |
| `scale-10000-batching.toml` | a72c08f | 13.04 | 11.6, 13.6 | 67 to 126 | 0.82 to 1.21 | 21% |
| the same | 59c81fa | 12.92 | 12.1, 17.9 | 34 to 160 | 0.81 to 1.77 | 24% |
| the same, its servers on 24 machines | 74303d7 | 12.82 | 11.8, 16.7 | 31 to 156 | 0.80 to 1.91 | 28% |
| `batching.toml` for 60 s, seeds 1 to 3 | 59c81fa | 13.07, 12.72, 12.77 | longest 11.4, 11.1, 11.7 | | | 18%, 17%, 19% |
| `scale-10000-routes.toml` with faults | a72c08f | 15.33 | 14.4, 21.1 | | | 24% |
| the same, split 3 s later | 59c81fa | 14.98 | 14.4, 20.1 | | | 27% |
| `scale-10000.toml` | 59c81fa | 0.267 | 32.7, 79.8 | | 0.93 to 1.08 | 43% |

**Some robots wait 100 s for their first turn.** `scale-10000.toml` drives 7% further than at 38bda4f,
but its longest wait rose from 43 s to 80 s, or 100 s with the warm-up. In `motors.csv`, 526 waits that
ended were over 30 s. Of those, 483 began in the run's first second, and two after its tenth, of 45 and
48 s. The twelve worst robots had no plan, or only a few in the first 6 s, until 78 to 97 s, and then
drove at full speed. Nine were on one relay. So some relays put robots that have never driven late in
their line. The rule that does it was not found.

**Robots spread less evenly after a72c08f,** and the longest wait on batching servers passed 16 s. The
suspect is d71d3d6, which draws robots to the relay that hears more slots, while slots follow robots.
It was not tried alone.

**Two fifths of what robots send reaches no server.** On batching servers they sent 79 GB, and servers
received 48. The fleet of 400 does the same, so it is not a matter of scale.

**The outside check** judged both runs with faults. The tables of 47 million commands are too large
for one `judge.py`, so each robots' machine applied its rules to the rows of its own 200 robots. Only
that machine's bare timer could excuse a tick, which is stricter than usual. The comparison with
`report.json` needs the whole fleet, and was not run. The shards' longest wait equalled the audit's,
and their metres added up to 0.15% less, within a tick at each end of a trip.

Each run had one kind of finding: a speed limit of 300 robots was not made on time. In the second run
we traced it. It fell due at 68 s, while their five machines had no power, and was recorded at 71 s,
as they rejoined.

## A shift arrives

`scale-10000-shift.toml` ran on 76 virtual machines: 20 of 4 cores with two relays each, 12 of 4 cores for
the servers, and 44 of 8 cores for the robots. Tunnels with a 60,000-byte MTU joined them, on the machines'
own cores. The servers' machines were about 70% busy. Release 0.1.0 has no reserves, so its fault struck a
quarter of all relays. These are all the runs, but for one of 0.1.0 whose records were copied incompletely.

| code | seed | m per server-second | longest wait, s | capture to model, mean ms | pace in the five seconds after the kill, % | last 30 s against the best |
| --- | --- | --- | --- | --- | --- | --- |
| cells of 600 (1eac629) | 71 | 0.174 | 45 | 20.7 | 78 68 59 74 88 | 0.98 |
| cells of 300 | 71 | 0.173 | 40 | 19.0 | 93 77 79 102 103 | 0.91 |
| and no racing for slots | 72 | 0.200 | 26 | 17.1 | 85 66 71 89 94 | 0.98 |
| 32e85dc | 72 | 0.191 | 30 | 18.4 | 84 71 79 89 99 | 1.00 |
| 32e85dc | 73 | 0.199 | 26 | 17.3 | 85 72 77 92 98 | 0.92 |
| 32e85dc | 74 | 0.194 | 27 | 18.1 | 84 59 71 90 96 | 0.98 |
| 0.1.0 | 72 | 0.204 | 55 | 14.2 | 86 77 80 85 90 | 0.88 |
| 0.1.0 | 73 | 0.209 | 78 | 13.4 | 84 85 90 90 95 | 0.90 |
| 0.1.0 | 74 | 0.199 | 49 | 15.0 | 82 87 80 80 90 | 0.94 |

The aim was 1.03 times 0.1.0's metres. It is 0.96, with half the wait and no lasting fall after the shift.

- **A wrong guess: busy relays.** Smaller cells doubled the pace of the first 20 s and eased the takeover,
  so they stay. They added no metres.
- **The cause: lost races.** Servers received 95 GB where 0.1.0's got 66, for about as many calls. Up to four
  relays sent a frame to each idle slot. Without that they received 60 GB. The simulator shows the bytes once
  `[network]` is set, but not their cost: there, not racing loses 1 to 5%.
- **What is left.** Robots send 88 GB where 0.1.0's send 63, since they send a frame for each tier that they may
  get. That probably explains the 4 ms more before the model, and so the metres. It was not tested.
- **The simulator is no guide here.** A sixteenth of the site gives 0.253. A sixth, with `[network]` at 1.5 ms, gives 0.204.
- **One broken promise.** In seed 73 a robot skipped one tick. Its machine's timers were held up 44 times in
  those 50 ms, each for 7 ms or less. The audit excuses only a longer single stall, and was left so.

### With fewer frames

[Asking for fewer early frames](counting.md#the-radio) cut the robots' 88 GB to 67.5. An eighth of the site, on ten
machines for 80 s, then drove 0.224 against 0.1.0's 0.203, in one run each. `leash sim` gave 0.225 for it, with the
`[network]` of docs/scenarios.md. The whole site then ran on 74 machines, with 250 robots on each and 14 for the servers.

| code | seed | m per server-second | longest wait, s | capture to model, mean ms | pace in the five seconds after the kill, % | last 30 s against the best |
| --- | --- | --- | --- | --- | --- | --- |
| 5557361 | 91 | 0.205 | 24 | 17.6 | 91 92 93 94 98 | 0.95 |
| 0.1.0 | 91 | 0.202 | 57 | 15.4 | 84 86 87 88 92 | 0.88 |
| 5557361 | 92 | 0.200 | 40 | 18.1 | 85 82 89 93 97 | 0.96 |
| 0.1.0 | 92 | 0.211 | 54 | 13.9 | 88 93 95 98 101 | 0.93 |
| 5557361 | 93 | 0.210 | 27 | 16.5 | 86 89 92 96 99 | 0.95 |

That is 0.99 of 0.1.0's metres, so the gain on an eighth did not carry over. The bytes were only part of the cause.
Frames still reach the model 3 ms later than under 0.1.0, and answers reach the relay 1 ms later, which on an eighth
they did not. Relays use 15% more processor time. Why was not found. The simulator, with the same `[network]`, would
be a tenth too high here. The host held machines up in seeds 92 and 93: 7,191 and 1,265 ticks were missed and excused.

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

## The runs behind 38bda4f

No promise was broken in any of these runs. Every missed tick was one of a robot that the scenario
had frozen, or one during which the bare timer was held up too.

### On one machine

A 32-core virtual machine with ext4 on a virtual disk, as root. Other work kept its load average
at 30 or more, so each run had a scheduling group of its own, ahead of that work.

| run | result |
| --- | --- |
| The everyday fleet for 10 minutes (`duration_s = 600`) | no missed tick in 12.2 million; 99.9% started within 0.8 ms, the latest after 17 ms |
| The mix of `scale-10000.toml` with 1,200 robots, 600 servers and 12 relays, for 60 s | 0.241 m per server-second; no missed tick |
| The same with 1,600 and with 2,000 robots | the processors run short and the fleet barely drives; no missed tick |

`scenarios/soak.toml` makes 478 faults of all eleven kinds in 30 minutes, on 100 robots that have a
plan 94% of the time. This is the mean resident memory, by `ps`, of the nodes that never restart:

| kB at minute | 5 | 11 | 20 | 29 |
| --- | --- | --- | --- | --- |
| 75 robots | 12,604 | 12,621 | 12,630 | 12,632 |
| 40 servers | 12,286 | 12,314 | 12,330 | 12,336 |
| 2 relays, with the fleet cut to 60 robots and 30 servers | 18,496 | 19,039 | 19,083 | 19,110 |

Robots and servers are flat. So are relays, once each kind of fault has come.

### On several machines

Virtual machines with AMD EPYC processors, joined by tunnels with a 1,500-byte MTU and a round trip
of about 2 ms. The tunnels use the machines' own cores.

The everyday fleet ran for 170 s at each expiry on 11 machines: one for each relay and for a fifth
relay that joins late, four for the robots and two for the servers. One robots' machine started with
its wall clock 10 minutes slow. These faults followed each other, made outside Leash but for the
disk stall:

| fault | fleet's `fresh_share` in its worst second, at expiry 1,500 (otherwise 0.98) |
| --- | --- |
| A relay's machine cut off for 10 s | 0.97 |
| One-way cuts of 8 s, from a relay to the robots and from the robots to another | 0.97 |
| A relay paused for 10 s, waking beside its replacement | 0.97 |
| Power loss under 100 robots, with unsynced writes dropped; back after 5 s | 0.86 as they start again |
| Wall clocks stepped by +1 hour under 100 robots, and by -5 minutes under a relay and 100 servers | 0.98 |
| The disk of 100 robots capped at 20 operations a second for 12 s, then power loss | 0.73: those robots stand |
| The disks of 100 robots stalled for 5 s | 0.73: those robots stand |
| The machines split in two halves for 10 s | 0.81 |

Neither run missed a tick, and each of the 3.5 million commands in each was in its robot's log.

The scale scenarios ran on 115 machines: 40 of 4 cores with a relay each, 50 of 6 cores with 200
robots each, and 25 of 4 or 8 cores with 200 servers each.

| | `scale-400.toml` | `scale-10000.toml` | `scale-10000-failover.toml` |
| --- | --- | --- | --- |
| robots, servers, relays | 400, 200, 4 | 10,000, 5,000, 40 | the same; 10 relays die |
| `duration_s` | 100 | 100 | 60 |
| `metres_per_server_s` | 0.248 | 0.250 | 0.247 |
| server time against weight, by relay | 1.00 | 0.97 to 1.01 | 0.96 to 1.01 |
| `wait_p99_s`, `wait_max_s` | 29, 34 | 28, 43 | 26, 38 |
| busiest relay's share of a core, and largest relay | 21%, 39 MB | 44%, 115 MB | 46%, 108 MB |
| missed ticks | 0 of 2.4 million | 3 of 60 million | 4 of 40 million |
| 99.9% of ticks started within | 1.3 ms | 2.7 ms | 2.5 ms |

In the second in which a quarter of the relays died, the fleet drove 89% as far as before, and in
the next 98%. With this mix the longest waits are well past the 15 s that pacing aims for.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### On several machines

The machines call machine 0, which refuses a different scenario or placement, and starts the run 3 s
after the last call. Their run clocks then agree to half a round trip, whatever their wall clocks say.
Each machine follows the scenario alone, with its own physics and bare timer, so you can partition the
network under it. A machine's share is not audited, so there any crash, even a robot's, gives exit status 3.
