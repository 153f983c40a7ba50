# A scaler was told to remove the only pool that took goal images

Area: sites. Status: fixed.

**Found by** a model testing shared pools.

**Cause.** The site's own slots were subtracted from those wanted, though they lacked the robots' inputs.

**Fix.** A relay also states the slots for robots that no fixed server suits, and the elastic figure is at least that.

**Test.** `test_own_servers_that_take_no_goals_stand_in_for_no_replica`.
