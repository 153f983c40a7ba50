# A hold took seconds on an overloaded relay

Area: orders. Status: fixed.

**Found by** a model giving orders to overloaded relays in the simulator.

**How it showed.** Robots drove for up to 2.5 s after the command began.

**Cause.** The operator's hello waited behind frames, and was shed with them.

**Fix.** A mark in the hello says that it is an operator's, and the hello then overtakes frames. The mark was four bits of the nonce, and is now [a second protocol's name](../orders-to-400-sites.md#where-the-second-went). The mark needs no key, but wins only
the place that any small packet has. The table gives the seconds until the last robot braked, as the worst of six runs: 100 robots,
50 servers, expiry 1,500, three seeds, and frames of 4 and 30 kB.

| the relay's `cpu_factor` | hold at 3 s: before | after | at 20 s: before | after |
| --- | --- | --- | --- | --- |
| 30 | 0.49 | 0.05 | 0.07 | 0.07 |
| 60 | 1.11 | 0.10 | 0.13 | 0.13 |
| 100 | 1.17 | 0.12 | 0.35 | 0.21 |

**Test.** `OrderedFleet.IsHeldWhileItsRelayShedsHandshakes` and `Backlogs.OnlyAnOperatorsHelloOvertakesFrames`.

**Cost.** The command makes about 32 hellos to find one with the right bits, where it made two.
