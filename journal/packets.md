# Smaller packets, and roaming

Area: networks. Status: current.

Each case was run with real processes in two network namespaces, for 10 s with 24 kB frames.

| case | 38bda4f | now |
| --- | --- | --- |
| the path silently drops packets over 1,280 bytes | 0 m | 9.6 m |
| the relay's name has two dead addresses first | 0 m | 9.4 m |
| the robot has only IPv6, and the name has both | 0 m | 9.4 m |
| the robot's address changes: longest time between plans | 1,520 ms | 120 ms, as with no change |

## The size

| option | verdict |
| --- | --- |
| Probe each path's MTU | It saves a few percent of a core, for a state machine and a stall whenever a route changes. |
| Always 1,232 bytes | 0.1.0 takes only pieces of its own size, so a cluster could be upgraded in one order alone. |
| **1,232, unless the handshake names no protocol** | Any order works. It costs one number for each link. |

A frame takes 21 packets in place of 18. Both sizes were built from one commit:

| | 1,400 | 1,232 |
| --- | --- | --- |
| relay's CPU with 400 robots, % of a core, four alternate runs | 15.9–17.9 | 17.4–20.5 |
| the same with `--single-packets` | 20.2–25.1 | 18.5–24.0 |
| uplink, kB/s for each robot | 36.1 | 36.3 |
| `lossy`, metres, three seeds | 5,459, 5,451, 5,398 | 5,430, 5,489, 5,388 |
| `strict-board`, likewise | 1,949, 2,003, 1,947 | 1,980, 1,995, 1,936 |

The machine was busy, and the two CPU rows disagree: the cost is somewhere from nothing to a tenth.

## Roaming

A robot could shake hands again after 150 ms of silence, but handshakes are what made overload feed
itself (failover.md), and the new link would need a new epoch, which drops the plans under way.
DTLS has connection ids for this (RFC 9146), and OpenSSL 3.0 lacks them. It does start each session's
explicit nonce at a random value and count it up with the record's number, so their difference names
the session. That holds for robots of 0.1.0 too. It is OpenSSL's habit and no standard's rule: a test
pins it, and without it a roam would only take 1.5 s again.

The robot had a fault of its own. It sent from the address at which it had heard the handshake, so after
a roam the kernel refused every packet.

## Marking

Marking every short packet looked harmless. But DTLS drops a packet that 64 later ones have overtaken,
so a heartbeat that passes a queued 100 kB frame in the radio would destroy the frame. Marking frames
too would put a whole fleet's video in the voice queue. So a sender guesses what is still queued, at
5 Mbit/s, and marks nothing while that is over 44 packets. This was not tried on a real radio.

## An upgrade under way

Two relays, two servers and four robots of 38bda4f, with 24 kB frames and a 150 ms model, were replaced one at a
time by f9e858c: servers first, relays first, and in a mixed order. In each order every robot drove 54 to 57 m in
about a minute, no two plans of one boot were over 380 ms apart, and the audit of each log passed. A run before
that had no real-time priority, on a busy machine. There robots of both builds missed ticks, and 7 of 12 audits failed.
