# The watcher carried a revoked key's hold once its owner had a new key

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** York had refused the key, and took the hold from the watcher.

**Cause.** An order named its giver, but not the giver's key.

**Fix.** A region's order has its key's generation, and the relay compares that with what it has revoked.

**Test.** `test_a_missed_hold_arrives_by_itself_unless_its_key_was_replaced`.

**Cost.** After `revoke --keep-newest`, an order of the older key needs `repeat` to reach a site that lacks it.
