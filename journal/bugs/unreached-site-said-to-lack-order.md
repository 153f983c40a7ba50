# A site that did not answer was said to lack an order

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** `list` and status said that a hold was in force only at Leeds, while York had it on its disks.

**Cause.** Every site that did not show the order counted as lacking it.

**Fix.** Such a site is said to be not known.

**Test.** `test_one_order_holds_every_site_and_names_one_that_it_misses`.
