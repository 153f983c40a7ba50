# A ROS pin that a new config had ended came back

Area: orders. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** The config and the only publisher named nav/1, and the robot drove on nav/2.

**Cause.** The bridge had its own copy of the pin, and obeyed that at the first message which it passed over.

**Fix.** That copy counts only if the robot has no saved pin, as after an upgrade.

**Test.** `DispatchBridgeTest.APinThatANewConfigHasEndedDoesNotComeBack`.

**Cost.** None.
