# A relay steered a robot of 0.4.0 at five times its limit

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** `limit 0.1` exited with 0, and the robot drove at 0.5 m/s.

**Cause.** The relay kept plans from such a robot only under a hold.

**Fix.** A robot that is too old to obey an order gets no plans.

**Test.** `Orders.HoldARobotThatKnowsNoneByGivingItNoPlans`.

**Cost.** A robot of 0.4.0 stands under any limit or model order for it.
