# Stale translations, dropped marks and cut buffers

Area: networks. Status: current.

## A stale translation

A relay was replaced behind a translated address, with real nftables. Running robots and servers drove 0 m in 150 s, while new ones drove
in 1.1 s. Each node kept one source port for life, and its retries kept the old translation alive.

| option | verdict |
| --- | --- |
| Rebind the node's socket when it hears nothing at all | Not built. A node that still hears one relay would never find the other, and a relay cannot leave its port. |
| A new port for every hello | Not built. It fills the translator's table while a relay is down, and a firewall between relays may pass only their own ports. |
| **Three hellos from the usual port, then three from a new one** | Built. The session keeps the port that worked. The fleet had driven half a metre 2.7 to 2.9 s after the replacement. |

Relays at first changed port too. One whose own port was blocked then reached its peers, and [status called it well](bugs/new-port-hides-cut-off-relay.md).

## A path that drops the voice class

Handshakes are not marked, so links came up, and then carried no heartbeat. Both ends must stop marking. A relay cannot simply copy the
class that it receives, since many networks clear marks and carry the packets well. Going unmarked after any silence would put
heartbeats behind frames just when a cell is in trouble.

So each new session sends a marked and an unmarked probe, and tells the relay what came back. That costs four small packets for a session.
A path that changes later silences its links, and their successors are tried afresh. A marked probe that is lost by chance costs
the marks until the next is sent, after 250 ms.

## A cut buffer

Linux cuts `SO_RCVBUF` to `rmem_max` with no error. Relays and servers read it back, and warn. Robots receive no bursts, so they do not.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Classes of traffic

Turn WMM on, and let switches and tunnels keep the DSCP. DTLS drops a packet that 64 later ones have
overtaken, so for up to 210 ms after a frame of over 50 kB its sender marks nothing.

Some networks drop EF packets. So each new session sends one marked and one unmarked probe. If only the unmarked probe comes back, neither end marks that
session's packets, and a marked probe goes every 8 s until one passes. If a path begins to drop them later, its links fall silent and are dialled anew, which takes
about two seconds.
