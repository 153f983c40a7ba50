# A site that returned to a region held no robot

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** York's robot drove under the region's hold. A new site of two relays also confirmed no order
(added-site-confirms-no-order).

**Cause.** A site counted as joining only when its keyring first got a name. A joining site's keyring listed no operator yet.

**Fix.** A site joins when the other keyrings do not list it. A site that has joined gives orders.

**Test.** `test_a_site_that_returns_holds_its_robots_and_a_new_one_confirms_orders`.
