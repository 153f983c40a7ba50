# After a step back and a restart, a node's old order ended its own later park

Area: orders. Status: fixed.

**Found by** a model testing the dating of ROS orders.

**How it showed.** The robot drove 3.3 m on a latched instruction, or a repeated task.

**Cause.** One node's stamps were trusted to order its messages on different topics.

**Fix.** They do so only where the dates agree.

**Test.** `RulesTest.ATaskMayFollowItsOwnNodesParkAtOnce`.

**Cost.** None.
