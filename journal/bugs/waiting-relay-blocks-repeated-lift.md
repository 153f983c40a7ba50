# A relay that waited kept a repeated lift from another site

Area: orders. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** Each try said that nothing was changed, and York stayed held.

**Cause.** The reading ended at the waiting relay's word, which the command then did not trust.

**Fix.** Only the lift of a relay that has caught up ends the reading.

**Test.** `test_a_relay_that_waits_keeps_no_lift_from_another_site`.
