# A robot that was parked at the end of its base drove off at the next update

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** It drove 2.3 m in 5 s, with no error.

**Cause.** The route knew of a park only by its last task, which it forgot at the end of the base.

**Fix.** `Tasks` knows for the whole of an order that the order has the robot. A park ends that, and the order is stuck.

**Test.** `VehicleTest.NoUpdateOutlivesAParkAtTheEndOfTheBase`.
