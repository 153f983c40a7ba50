# A relay that waited to catch up asked for no server

Area: orders. Status: fixed.

**Found by** a model testing keys and regions, on real processes. A pool had scaled to nothing, and the autoscaler's metric stayed at 0.

**Cause.** The relay waited for a server, and robots that get no plans want no slots.

**Fix.** A relay that waits, or that needs a server's list before it can lift an order, wants one slot of each version that its robots lack.

**Test.** `Quorum.IsAwaitedWithAPleaForAServer`.
