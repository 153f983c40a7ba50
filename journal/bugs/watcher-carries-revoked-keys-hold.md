# The watcher carried a revoked key's hold

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** A restored relay kept the hold aside, and the watcher put it in force everywhere. The watcher also took a hold
to a site that had revoked its giver (watcher-takes-order-beyond-its-key).

**Cause.** The watcher copied whatever any relay showed, under its own key.

**Fix.** Only the books of relays that have caught up are copied. A relay refuses an unasked copy whose first giver it has
revoked.

**Test.** `test_the_watcher_takes_no_order_from_a_relay_that_has_not_checked_its_key` and
`test_the_watcher_takes_no_order_to_a_site_that_has_revoked_its_giver`.

**Cost.** An order whose giver has since been revoked needs `repeat`. Status shows that as a fault.
