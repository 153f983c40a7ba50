# With no horizon, an update drove a parked robot

Area: orders. Status: fixed.

**Found by** a model testing the fixes to VDA 5050.

**How it showed.** The robot drove 2.8 m after its park.

**Cause.** An order with no nodes left is finished, and its update began it as a new order would.

**Fix.** `Tasks` remembers a replacement until the next new order. `reopen_order()` checks that under the lock, so the update is
stuck.

**Test.** `Vehicle.NoUpdateOutlivesAParkThoughTheOrderHasNoHorizon`.
