# A hold for `leeds/robot-1` held nobody

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** A name that the command had printed fitted no robot, and the status was 0.

**Cause.** Names were printed with their site, and matched without.

**Fix.** Such a name chooses that site too. Names of several sites in one order are refused.

**Test.** `test_a_site_that_joins_under_a_hold_is_a_fault_until_the_hold_is_taken_there`.
