# After the wall clock stepped back, a leased stop node's death went unseen

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the ROS bridge.

**How it showed.** After a step of 30 s, the robot drove on for the 12 s watched.

**Cause.** Cyclone checks leases on a thread that sleeps on the wall clock, and nothing woke that one.

**Fix.** The bridge compares its two clocks every 50 ms. After a step back it makes and deletes a participant, which
wakes that thread. Only a sleep that began before the step is too long, so once is enough, and DDS need not restart.

A first version deleted a reader, which woke only the bridge. A base on Cyclone slept on, was given up for lost, and
got no commands for the 20 s watched, in 2 runs of 3. A new participant wakes every node, since each must answer it.

**Test.** `BridgeTest.ALeaseStillLapsesAfterTheWallClockStepsBack`,
`ABaseOnCycloneIsStillDrivenAfterTheWallClockStepsBack`.

**Cost.** None.
