# With a restart and a wrong clock, an older instruction ended a later park

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the dating of ROS orders.

**How it showed.** The console's clock was 5 s ahead, or the robot's was set while the bridge was down. It drove on an
instruction from before the park.

**Cause.** What was known of the two clocks was lost in the restart.

**Fix.** A publisher's last saved message ties its clock to the saved times, and no history counts as later than that
shows. A publisher that was never heard has no such tie, so its stamp is still believed.

**Test.** `DatingTest.AHistoryThatComesUnaskedIsNotFresh`. [Round trips](clock-ahead-hides-outage.md) have since
taken the place of leads, and of this fix.

**Cost.** None.
