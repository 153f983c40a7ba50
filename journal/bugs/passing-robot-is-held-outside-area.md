# A robot that only passed a held area stayed held

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** With 120 ms of camera lag, a robot that drove 0.15 m outside an area was held until the lift.

**Cause.** A robot that only might have been inside got the margin of 0.2 m, which a held robot never gains.

**Fix.** The margin applies once a position was inside or missing. A robot that might be inside still brakes, and goes on once its
position shows that it never entered.

**Test.** `Obeying.AnAreaFreesARobotThatProvesNeverToHaveEntered`.
