# A source that was found again passed for a dead one's successor

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the ROS bridge.

**How it showed.** One of two stop nodes died. After an address change, a pause of the survivor or a restart, the
robot drove.

**Cause.** Publishers were named by Cyclone's handle, which changes when they are found again. One newcomer also
excused any number of dead sources.

**Fix.** Publishers are named by GUID. The topic needs as many sources as have run side by side, and that number is
saved.

**Test.** `StopTopicTest.EachLostSourceNeedsASuccessorOfItsOwnWhateverRestarts`,
`RandomHistories.TheRobotDrivesOnlyWithEverySourceAndNoStopByHand`.

**Cost.** To take one of a topic's several sources away for good, release `without` once more after the next
restart.
