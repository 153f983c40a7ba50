# A robot that started 0.1 m outside a held area drove, unless it had saved the order

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** The robot drove 2.3 m along the edge.

**Cause.** The margin of 0.2 m applied only to an order that had bound the robot before its first frame.

**Fix.** Every order binds until the robot has been clearly outside.

**Test.** `Obeying.AnAreaKeepsARobotThatWasNeverClearlyOutside`.
