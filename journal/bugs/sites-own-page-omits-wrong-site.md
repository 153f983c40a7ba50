# A site's page was green while the region called the site a fault

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** The region said `wrong_site`. The site's own page said `well`, with another site's robots.

**Cause.** The region edited a copy of each site's findings.

**Fix.** The copy is gone. Each site is judged once, with what the other sites hear.

**Test.** `Pooled.ASitesOwnPageHasTheVerdictThatTheRegionGivesIt`.
