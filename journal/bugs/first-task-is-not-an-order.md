# A task that was put `first` did not count as an order

Area: orders. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** An older task that the radio had delayed dropped it, and a node that repeated a park never parked
the robot again.

**Cause.** Only replacements were recorded.

**Fix.** So is an urgent task, and a queued one that ends a park.

**Test.** `RulesTest.AnUrgentTaskIsAnOrderButReplacesNoInstruction`.

**Cost.** None.
