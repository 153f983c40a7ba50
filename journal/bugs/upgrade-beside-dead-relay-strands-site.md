# An upgrade beside a dead relay stopped the fleet

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** With one relay of three dead, the first upgraded relay never caught up. With the second, all robots stood.

**Cause.** Only a relay of this release could vouch for another. The dead relay also counted twice, by its name and by its
address.

**Fix.** A relay whose file of orders was begun by b9fe3438 takes the word of a relay of that release, as it did before its
upgrade. A wiped relay does not. A member of which only the name is known accounts for one silent address.

**Test.** `Quorum.OutlastsAnUpgradeBesideADeadRelayButNotAWipe`.

**Cost.** b9fe3438 writes no file before a site's first order. Such a relay looks wiped, so it waits for the dead one, and status
says so.
