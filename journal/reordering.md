# Reordering and light loss on the way to far servers

Area: networks. Status: current.

A batch is about 170 packets, and DTLS drops a packet that 64 later ones have overtaken. So 2 ms of jitter cost a quarter of the metres at
a round trip of 30 ms. With that mended, 0.1% loss still cost 15 stops in 100 m.

| option | verdict |
| --- | --- |
| A wider replay window | OpenSSL has no setting for it, so it needs a record layer of our own. An earlier prototype faked one in the simulator. |
| Deal a batch's rows to several sessions | Not built. One large frame would still be too long, and relays would hold several times the sessions. |
| Always hold packets that are far ahead of a missing one | Not built. Each real loss would cost the wait, on every radio. |
| **Hold them only once the session has lost a packet that way** | Built, as `wire::Resequencer`. The wait starts at 4 ms, doubles up to 16 with each further such loss, and ends after a minute without use. |

Held packets are not yet authentic. So a session holds at most 1,024, and only opened packets decide which are missing.
The cost of loss had [two causes in the estimate of loss](bugs/light-loss-gets-no-parity.md).

Each row adds one change to the logic of 0.4.0, which sends no batch ahead. Cells are metres, and stops in 100 m, as means of seeds 1 and 2.

| `scenarios/far/` | `b-rtt-030` | `-jit2` | `-jit2-loss` |
| --- | --- | --- | --- |
| before | 2,865; 18.4 | 2,151; 29.4 | 2,185; 26.2 |
| packets wait for missing ones | 2,862; 18.3 | 2,847; 19.0 | 2,633; 33.9 |
| overtaken rows leave the estimate alone | | 2,847; 19.0 | 2,915; 18.5 |
| the reported loss is rounded up | | 2,849; 18.8 | 3,031; 12.4 |
| with batches sent ahead and the other changes of this release, on seeds 71 and 72 | 4,385; 0.5 | 4,384; 0.7 | 4,310; 1.0 |

The roofline of each row is its first column. Why loss drove further than no loss in the fourth row is not known. In the last row it still
raises the jolts from 0.3 to 0.9 a metre.
