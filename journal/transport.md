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
