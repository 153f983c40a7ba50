# A crash lost a standing robot's last holds and instructions

**Found by** a model testing the logs.

**How it showed.** After a kill, `log at` gave the instruction of up to 5 s before, and no hold.

**Cause.** Records that move nothing waited for the next batch, and a standing robot has few.

**Fix.** An order from the robot's own software starts a batch, at most ten times a second. The first fix left out a speed
limit or priority that had changed in the last second, so a crash still lost 5 s of those.

**Test.** `LogAt.AStandingRobotsOrdersOutlastACrash` and `LogAt.ALimitThatKeepsChangingOutlastsACrash`.

**Cost.** A sync for each order. A plan that comes during it waits for it. Software that changes its limit on every tick
causes ten syncs a second, also while the robot stands.

**Still open.** A relay's cause still waits for a batch: `tests/known-bugs/watch/crash-loses-relays-reason.py`.
