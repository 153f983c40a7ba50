# A fleet that reached only the fifth relay stood for good

Area: relay choice. Status: fixed.

**Found by** a model reviewing the fix for poorly served relays. Release 0.3.0 drove on.

**Cause.** That relay heard no server, so it was poorly served and could not steer. It had too many robots to count as
sheltering a few, so no server linked to it.

**Fix.** Any reserve with robots comes next after the standby.

**Test.** `Placement.SoDoesAWholeFleet`.
