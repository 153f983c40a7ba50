# Failover and overload

Area: relay. Status: current, but its answer to overload is replaced by [overload.md](overload.md).

## The problem

At expiry 500 a lease lasts 120 ms and an answer takes 350. A robot that starts afresh at another
relay is without a lease for the time to notice, plus a frame, plus an answer: about 550 ms.

## Options

| option | verdict |
| --- | --- |
| The robot resends its frames in flight to the new relay | They would be too old by the time they were answered. |
| The new relay asks the servers for the old one's work | It has to know which servers, and the old relay is dead. |
| The server notices the death and redirects | It notices later than the robot does. |
| **The server always copies each answer to the robot's standby** | Nobody has to notice anything. It costs one small packet for each answer. |

Only the last was built. The standby keeps the newest copy, and sends it under the new epoch when the
robot arrives. The answers under way then cover most of the time until the first new one.

`leash sim scenarios/failover.toml`, the longest time without a lease among the failed relay's robots:

| fault | even pacing | turns | turns and spare slots |
| --- | --- | --- | --- |
| killed | 200 ms | 220 ms | 260 ms |
| paused | 840 ms | 740 ms | 220 ms |
| cut from its robots | 860 ms | 740 ms | 280 ms |
| cut from its servers | 260 ms | 240 ms | 260 ms |

With no fault the same figure is 160 to 260 ms. The two bad rows had two causes, which we fixed
together: restarted relays had taken no robots back, so later faults hit a third of the fleet, and the
failed relay's slots took 250 to 800 ms to move. As spare slots they are usable at once.

## Silence moves nobody

A robot moves only when its standby has echoed three heartbeats and its primary none. With 2% loss,
40 ms of jitter and a 200 ms gap every 7 s, one robot in 400 failed over once in two minutes.

The primary gets its patience, counted from the second of those heartbeats. With probes every 25 ms,
each new echo moved that one on, so a patience over about 55 ms never ran out until probing ended, after
600 ms. It showed when an overloaded relay was killed: 22 of 29 robots in their turn left 0.65 s or more
after its last echo. The first guess, the respite, was wrong. Probes are now at least half the patience apart.

| `jitter_ms` | longest time without a lease, before | after |
| --- | --- | --- |
| 1 | 100 ms | 100 ms |
| 20 | 1,000 ms | 180 ms |
| 40 | 1,120 ms | 520 ms |
| 80 | 1,440 ms | 920 ms |

That is the worse of two seeds in `leash sim`, with 60 robots, 360 slots of a 250 ms model, and one of
two relays killed. `bad-wifi.toml` drives as far as before, and refuses 29 plans of an old epoch for 17.

A radio that loses packets now raises the number of heartbeats needed: see [relay-choice.md](relay-choice.md).

## Overload fed itself

With the machine short of CPU, the fleet fell to nothing and stayed there. Each relay told its robots
to go elsewhere. They probed forty times a second, gave up on late echoes, and shook hands anew, and
handshakes were half of the profile. After 15 s of starvation the fleet needed 15 s to return.

An overloaded relay now loses robots only to one that is better off, a late echo keeps a session, and
waiting robots probe ten times a second. The same test recovers in 5 s. While a machine is starved
that badly, robots at expiry 500 still stand.
