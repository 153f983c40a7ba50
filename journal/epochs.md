# The robot grants the epochs

Area: relay. Status: current.

## The problem

A relay that was paused or cut off wakes up and goes on sending plans beside its replacement. The
robot must take plans from one relay at a time, and its log must name the right one. At expiry 500 a
lease lasts about 120 ms, so each moment spent on agreeing who is in charge is a moment at rest.

## Options

Only the last was built. The others fail on arithmetic or on a fault that the promises must survive.

| who issues the token | why not, or why |
| --- | --- |
| A lock service or a quorum of relays | The old holder's lease must run out first, and such leases are seconds long. A robot on the minority's side of a partition stops although its relay and servers are well. |
| Each relay, from a counter on its disk | A relay that returns with an empty or old disk issues a number twice. |
| Each relay, from its wall clock | Clocks differ by tens of milliseconds and can step back. |
| Nobody: rely on frame order alone | P1 and P2 hold, but two relays can steer in alternation, and a relay that the robot has left for misbehaving keeps its say. |
| The robot | It is the thing being fenced, so it needs nobody's agreement. |

## The choice

The robot counts epochs within a boot, grants each to one secured link, and refuses every plan that
does not carry the current epoch *and* come over that link. The log names the relay that the link's
handshake proved, never a name from a message. Relays store nothing.

Two details took a second thought:

- **A new epoch does not end the running lease.** That plan was valid when it started and expires by
  itself, and cutting it would turn each failover into a stop. It does keep a schedule of the old
  epoch from starting.
- **Frames belong to the boot, not to the epoch.** So the new relay may deliver an answer to a frame
  that went out through the old one, and frame order holds across the change with no handover.

## Figures

`leash sim scenarios/failover.toml` at commit dd01981: the longest time without a lease of each robot
of the failed relay. No promise was broken.

| fault | robots | median | worst | median before the fault |
| --- | --- | --- | --- | --- |
| killed | 20 | 140 ms | 200 ms | 120 ms |
| paused for 6 s | 30 | 160 ms | 840 ms | 120 ms |
| cut from its robots | 37 | 160 ms | 860 ms | 120 ms |
| cut from its servers | 38 | 160 ms | 260 ms | 120 ms |

The change of epoch costs one heartbeat. [failover.md](failover.md) explains the worst cases.
