# A delayed ROS instruction or task replaced a fleet manager's later order

Area: orders. Status: fixed.

**Found by** models testing the ROS bridge and VDA 5050.

**How it showed.** A radio held an instruction for 3 s, and the fleet manager meanwhile sent the robot to a node 2 m away. The
instruction was obeyed, and the robot drove past that node.

**Cause.** The bridge's rules knew only of ROS publishers.

**Fix.** `Tasks` counts the fleet manager's orders, and says whether one has the robot. The rules read that count before each
decision, and take the fleet manager for one more giver. The bridge passes the count that it saw with each task, and `Tasks`
checks it under its lock. An order's updates and steps do not count, or a dense route would outdate every `replaces` on its way.

**Test.** `GiversTest.OnlyWhatWasGivenAfterAFleetOrderReplacesIt`, `VehicleTest.ATaskWhoseGiverHadNotSeenTheOrderIsRefused`,
`tests/real/vda5050/test_ros_vehicle.py`.
