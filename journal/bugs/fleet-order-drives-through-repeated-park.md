# A fleet manager's order drove through a node's repeated parks

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** The robot drove 2 m through 40 parks, while `leash/state` said `"parked": true`.

**Cause.** The rules never heard of the order, so the park still stood, and each further one was a mere repeat.

**Fix.** As in delayed-instruction-replaces-fleet-order.md. The order ends the park, and the next park ends the order. Refusing
orders after a park would leave no way back to the fleet manager, since `set_task` with no instruction is also how a program ends
its own work.

**Test.** `GiversTest.ARepeatedParkEndsAFleetOrder`.
