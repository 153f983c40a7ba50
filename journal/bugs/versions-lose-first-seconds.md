# Counts by version lost the first seconds of each boot

Area: status. Status: partly fixed.

**Found by** a model reading the manual's caveats.

**How it showed.** What a robot drove before its relay's first sample of it was in no version's figures.

**Cause.** A relay counts only what a robot adds under its own epoch, so that no two count the same work.

**Fix.** A boot's first relay counts from the boot. A change of relay still loses up to a sample at each of the two, since relays do not
tell each other what they have counted.

**Test.** `Cluster.WorkBeforeARelaysFirstSampleOfARobotIsCounted`. `suites/change-of-relay-loses-counts` shows what is left.
