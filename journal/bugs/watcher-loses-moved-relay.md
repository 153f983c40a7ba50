# A watcher never asked a relay at its new address

Area: status. Status: fixed.

**Found by:** a model testing the operator's tools.

**How it showed:** The relay that the watcher was given moved. The watcher called the driving fleet unheard.

**Cause:** A learnt address was skipped if a given one had ever answered under that name.

**Fix:** It is asked in the second part of each round in which the given one did not answer.

**Test:** `Poller.FollowsAGivenRelayToItsNewAddress`.

**Cost:** None.
