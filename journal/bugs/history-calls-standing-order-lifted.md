# The history called an order lifted while a site still had it

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** `order list --history --json` gave `lifted` after a lift that had missed York.

**Cause.** Any site's lift was shown as the order's.

**Fix.** It is `lifted_in_part` while any site has the order.

**Test.** `test_an_order_is_not_listed_as_lifted_while_a_site_has_it`.
