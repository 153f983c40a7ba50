# Each new order drove 2 m further on a frozen position

Area: orders. Status: fixed.

**Found by** a model testing the fixes to VDA 5050.

**How it showed.** Four orders drove 8.4 m on a base of 1.5 m.

**Cause.** A new order forgave the unseen distance, in case the robot had only been blocked.

**Fix.** Nothing is forgiven. Orders are refused until the position has moved.

**Test.** `VehicleTest.APositionThatIsFrozenEndsTheOrder`.

**Cost.** A robot that was blocked through 2 m of commands must be moved 0.5 m, by hand or by a task of its own.
