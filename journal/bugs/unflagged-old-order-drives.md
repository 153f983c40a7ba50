# An old order with no retain flag was driven

Area: orders. Status: fixed.

**Found by** a model that mended the handling of retained messages.

**How it showed.** An order dated years ago came as from a bridge that clears the flag, and the robot drove it.

**Cause.** A message counted as new unless something showed that it was old.

**Fix.** What lets the robot move, an order or a `stopPause`, must be dated within `max_order_age_s` of the robot's clock.
Pauses and cancellations need no such date. No rule can do without a clock: such a message has the very bytes of a new one from
a fleet manager whose clock is behind. Zones in timestamps are now read.

**Test.** `VehicleTest.OnlyWhatIsKnownToBeNewLetsTheRobotMove`, `test_an_old_order_whose_flag_a_bridge_has_cleared_is_not_driven`.

**Cost.** A robot whose clock is 5 s from its fleet manager's takes no order, and says why, until a clock is set or the key raised.
