# A dead site ranked below a site with one dead robot

Area: status. Status: fixed.

**Found by** a model using the live page in a browser.

**How it showed.** The region's header named the lesser fault.

**Cause.** A share that was not known counted as 100%.

**Fix.** A site with no relay comes first, and an unknown share ranks as bad.

**Test.** `Pooled.ASiteWithNoRelayRanksWorst`, and `test_a_site_with_no_relay_leads_the_regions_page`.
