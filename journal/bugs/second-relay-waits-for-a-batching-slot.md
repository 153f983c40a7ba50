# A second relay's robots wait on a small batching server

Area: relay. Status: fixed.

**Found by** a model sharing one server between two relays in the simulator.

The server has two slots that batch. Each relay has ten robots that cannot reach the other relay, and one group starts 12 s late.
On 3 of 11 seeds a robot waits 26 to 28 s for a metre, and the fleet drives 405 to 470 m. On the rest the wait is 4 to 6 s, and the fleet drives 620 to 680 m.
On four seeds, 0.4.0 gives waits of 7 to 17 s, and 470 to 530 m.

**Cause.** A slot moves only if its asker would still be the needier afterwards. With as many robots on each side, one slot each is a tie, so the first relay kept both.
The second lived on spare slots, one robot at a time. Batches had nothing to do with it.

**Fix.** In a pool of up to eight slots, a relay's first counts as a quarter. A last slot still counts in full, so the move is never undone.

| the first slot counts as | 10 late robots: metres, longest wait | 7 | 5 |
| --- | --- | --- | --- |
| 1 | 571, 28 s | 521, 29 s | 479, 38 s |
| 0.5 | 636, 7 s | 558, 6 s | 485, 38 s |
| **0.25** | 640, 7 s | 560, 7 s | 500, 6 s |

Those are eight seeds. On 40 new ones, the fleet went from 541 m to 628, and the longest wait from 33 s to 7.

**Test.** `SmallPools.ARelayWhoseRobotsStartLateGetsOneOfTwoSlots`.

**Cost.** The early group drives 9% less. A relay with under a quarter of the other's robots still gets only spare slots.
