# The watcher freed a new site that lacked an older release's hold

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** York's robot drove under a `hold --all` of b9fe3438.

**Cause.** That release does not mark an order as the region's, and no mark was taken for a no.

**Fix.** Orders now say yes or no. One that says neither keeps a new site held until it is repeated there.

**Test.** `test_the_watcher_frees_no_site_that_lacks_an_earlier_releases_order`.
