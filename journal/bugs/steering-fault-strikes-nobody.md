# A `relays:steering` fault could strike nobody

Area: lab. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A kill 60 ms after a drain struck the emptied relay, in 2 of 4 runs.

**Cause.** It was aimed by the relays' last census, which `leash run` copied only every 100 ms.

**Fix.** A relay counts its robots when it is asked, and is asked every 2 ms just before such a fault. Across machines,
a count can still be 90 ms old.

**Test.** `Cluster.ARelayCountsItsRobotsAsSoonAsTheyHaveMoved`.

**Cost.** None.
