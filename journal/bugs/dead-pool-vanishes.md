# A shared pool vanished when all of its servers died

Area: status. Status: fixed.

**Found by** killing every server of a region's pool.

**How it showed.** "Shared pools: None", and twelve findings that each blamed a site's line.

**Cause.** A site whose line is down has no say on which servers are dead, and a site that hears no shared server counted as such. So no site had a say.

**Fix.** Only a site that is known to be cut off loses its say. The region gives one `pools_silent` for all sites that hear no shared server, in place of their own findings and those findings' effects.

**Test.** `Pooled.ADeadPoolIsOneFindingAndShowsWithItsLostSlots`.
