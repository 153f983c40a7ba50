# A robot that drove in circles was still called halted

Area: status. Status: fixed.

**Found by** the outside check. After two halts for a silent keeper, a robot drove 20 m on a circle of under 1 m, and status still gave a fault.

**Cause.** A halt that has come twice stands until the next metre. That was a metre made good along the present heading, as for waits, which such a circle never reaches.

**Fix.** A metre of any path since the last halt ends it. A jam still needs a metre made good, since commands to and fro prove nothing of the wheels.

**Test.** `Tally.ARecurringHaltIsOverAfterAMetreOnATightCircle`.
