# A shared server at the site hid a cut line

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** The line read `well`, and a sound pool was said to have lost all of its slots.

**Cause.** Sites were compared only if one heard no shared server at all.

**Fix.** They are compared for each pool, and for the far servers. The line's figures leave out servers at the site.

**Test.** `Pooled.ASharedServerAtTheSiteHidesNoCutLine`, and the test after it.
