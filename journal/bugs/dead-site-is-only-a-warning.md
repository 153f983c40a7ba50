# A silent address was given to the wrong site

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** Given bare addresses, status took a dead site for one dead relay of the other. With two sites up, it took a
dead relay for a site (`dead-relay-becomes-a-site`).

**Cause.** It guessed from how many sites answered.

**Fix.** A silent address is a site's only if it has answered for that site, or that site's relays list it.

**Test.** `RegionPoller.ASilentAddressIsASitesOnlyIfThatSiteListsIt`.
