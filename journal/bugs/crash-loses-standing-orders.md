# A crash lost a standing robot's last holds and instructions

**Found by** a model testing the logs.

**How it showed.** After a kill, `log at` gave the instruction of up to 5 s before, and no hold.

**Cause.** Records that move nothing waited for the next batch, and a standing robot has few.

**Fix.** An order from the robot's own software starts a batch, at most ten times a second. A speed limit or priority
does so if it had been steady for a second, as software may set those on every tick.

**Test.** `LogAt.AStandingRobotsOrdersOutlastACrash`.

**Cost.** A sync for each order. A plan that comes during it waits for it.
