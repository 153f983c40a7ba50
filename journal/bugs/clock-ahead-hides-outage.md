# A clock that was ahead hid an outage

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the dating of ROS orders.

**How it showed.** A console's clock was 6 s ahead. Its first order, given in an outage of 6 s, lifted a later hold or
ended a later park: 3.5 to 3.9 m. And for a minute after clocks stepped back, fresh tasks on a subnet were refused.

**Cause.** A clock's lead was learned from messages, and a late one hides it.

**Fix.** No lead is learned. A stamp from another computer counts only as far as [a round
trip](../ros-orders.md#dating-an-order) bears it out.

**Test.** `DatingTest.NoClockHides...`, `DatingTest.AStepBackAgesNothingThatFollowsIt`, and the random histories, whose
clocks now run ahead and step.

**Cost.** Five pings a second to each publishing node on another computer. An order from there that was lost and sent
again, or latched out of reach, undoes another publisher's only once it is repeated.
