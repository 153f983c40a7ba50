# Servers that shared a key pushed each other off in silence

Area: keys. Status: fixed.

**Found by:** a model testing the operator's tools.

**How it showed:** Four servers had one key. Status saw one server and a short pool.

**Cause:** A new link ends its forerunner, and nothing told a restart from a second process.

**Fix:** A server names its boot on each new link. A boot that comes back over a second after another replaced
it is the fault `key_doubled`. Robots, servers and relays share that rule, in `relay::Doubling`.

**Test:** `Departures.ServersThatPushEachOtherOffAreDoubledAndRestartsAreNot`,
`ServerTest.NamesItsBootOnANewLink`.

**Cost:** None. Servers of 0.3.0 name no boot, and are not noticed.
