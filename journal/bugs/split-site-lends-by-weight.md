# With two steering relays, robots took turns while most slots idled

Area: pacing. Status: fixed.

**Found by** a model testing relays and failover. Three heavy robots held 24 of 28 slots, and five light ones stood
for up to 12 s.

**Cause.** A relay asked for slots by its robots' weight, whether or not they could use them.

**Fix.** Weight counts only toward slots that the robots can use, with a quarter to spare. Toward others a robot weighs
0.003. See [placement](../placement.md).

**Test.** `Placement.HeavyRobotsHoldNoMoreSlotsThanTheyCanUse`.
