# Robots never found the third relay, which had the pool

Area: relay choice. Status: fixed.

**Found by** a model testing relays and failover. Speed fell from 0.99 to 0.01 m/s, beside 24 idle slots.

**Cause.** Robots compare only the two relays that they link to, and relays were placed without regard to the servers
that they hear.

**Fix.** Each census gives the slots heard. A relay that has heard under half of another's for 1.5 s is poorly served,
and is placed last.

**Test.** `Placement.RobotsFindTheThirdRelayIfOnlyThatHearsThePool`.
