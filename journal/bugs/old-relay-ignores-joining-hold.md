# A site whose relays were of b9fe3438 joined a region with no hold

Area: orders. Status: kept on purpose.

**Found by** a model testing the upgrade.

**How it showed.** `leash keys site` said that the site would hold its robots, and they drove through the region's hold.

**Cause.** A relay gives itself that hold, and b9fe3438 knows of none. The master keyring does not tell which release a site runs.

**Fix.** None in the programs. The checklist has a site's relays upgraded before it joins.

**Test.** None.
