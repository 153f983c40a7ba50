# The transport

Area: networks. Status: current.

Nothing late is worth resending, so links are UDP. They are secured with OpenSSL's DTLS 1.2 and a
pre-shared key for each node. TCP and QUIC streams were not built: both resend and hold back later
data, which is the queue that Leash exists to remove. Certificates were not used, because they
expire by a wall clock that robots may not have, and a derived key needs no authority.

## Decisions

| problem | choice | why not the other way |
| --- | --- | --- |
| OpenSSL resends handshakes by the wall clock | its timer is off; a stalled handshake starts afresh after 150 ms, doubling to 1 s | a clock step would freeze or flood them |
| a restarted peer's hello reaches its old session, and two relays dial each other | an address may have several sessions, and a packet goes to the one that opens it | a session id would cost bytes on every packet, outside the standard |
| a replayed handshake must not end a link | a new session replaces the old only with its first datagram | |
| the robot logs the relay's name | the name is the PSK identity hint, which the handshake's final hash covers | a name in a message is only a claim |
| a refused key gives silence | the relay names the cause; the node speaks after five attempts die at that step | an alert in the clear can be forged |
| forward secrecy | none | OpenSSL 3.0 has elliptic-curve PSK with an AEAD only for ChaCha20, and relays have AES in hardware |

## What failed

- **False "wrong key" warnings.** A starved relay got the proof of one attempt after the hello of
  the next. It now reports only handshakes that overlapped no other.
- **Relays with several addresses** answered from the one that the route preferred, and their
  diallers ignored the reply. Each packet now carries the local address that it came to.
- **Large frames never arrived on stock Linux.** Loopback hid it, because it frees the send buffer at
  once. Between two network namespaces at 100 Mbit/s, with the stock 208 kB limit, ten 546 kB bursts
  delivered 3,680 of 3,900 packets, and 2,072 at an MTU of 1,420. The socket now keeps what the
  kernel has no room for, and all 3,900 arrive in both cases.
- **Sharing OpenSSL's buffers between sessions** (`SSL_free_buffers` after each call) saved a sixth
  to a quarter of a relay's memory. It cost about a tenth more CPU, and the handshake fuzzer then
  found a use after free inside OpenSSL 3.0. It is gone. Do not try it again.
- **Replacing a key** left the links under the old one, so revoking that one silenced both of a
  robot's links at once. Links now move one by one, each after its relay has taken the new key. In 12
  runs of the drill in `tests/keys/`, at expiry 1,500, the robot never stood for a tick.

## Known limit

DTLS drops a packet that 64 later ones have overtaken, and OpenSSL cannot widen that. A frame over
87 kB is lost if a network reorders a later heartbeat ahead of all of it. With four robots and 1 ms
of jitter, `fresh_share` was 0.79 with 512 kB frames and 0.83 with 24 kB (one run each, on a busy
machine).

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Networks

| network | what Leash does |
| --- | --- |
| a name that moves | It is looked up again twice a second while its relay does not answer, or no relay has work for the node. A robot or relay that has its links asks no name server. A server looks up its `relays` every 5 s, since it tells the relays their addresses. |
| a slow or failing name server | Nodes and watchers go on with the last answer. Nodes warn. Only a name's first look-up is waited for. |
| a relay that restarts | Where up to four relays steer, a node that hears none for 0.6 s shakes hands beside its link, and moves if that stays silent. Any link is given up after 1.3 s of silence. |

| network | what Leash does |
| --- | --- |
| a long path | A handshake takes three round trips, and is not given up while replies come. An operator's command bears a round trip of up to 2 s. |

| network | what Leash does |
| --- | --- |
| a robot or server whose address changes | Its relays follow it from its next packet, with no handshake and no new epoch. If it must switch between IPv4 and IPv6, it dials again within 1.3 s. |

| network | what Leash does |
| --- | --- |
| a stale address translation, as after a pod is replaced | After three unanswered hellos, a robot, server or archive tries three from a new source port, then three from its usual one, and so on. A relay keeps its own port, so give relays untranslated addresses for each other. |

| network | what Leash does |
| --- | --- |
| a path that drops the voice class | Each link [tests its marks](../docs/networks.md#classes-of-traffic), and does without. |
| packets that overtake others | DTLS drops a packet that 64 later ones have overtaken. Once a link has lost one so, packets that are so far ahead wait for the missing ones, for 4 to 16 ms at most. |
| no UDP segmentation offload | Packets are sent one by one. |
| loss | Frames carry as much [parity](parity.md) as the measured loss calls for. Any loss in the last 5,000 packets counts as at least 0.1%. What is lost all the same [goes again](../docs/pacing.md#what-is-lost-goes-again). |
| a slow link, or a short queue | [Frames and goal images](../docs/networks.md#frames-and-goal-images) go at its pace. |
