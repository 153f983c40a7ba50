# Two sites that returned together held no robot

Area: orders. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** York's robot drove under the region's hold.

**Cause.** Each of the two keyrings still listed the other site.

**Fix.** A site joins if any other keyring omits it.

**Test.** `test_two_sites_that_return_together_both_join`.

**Cost.** A site that joined while another was away is held again when that one returns. `leash keys` says so. That is kept on
purpose (returning-site-holds-newer-site): the site that was away may bring orders for the region, which the newer site lacks.
