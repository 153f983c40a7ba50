# A crash lost a standing robot's last holds and instructions

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** After a kill, `log at` gave the instruction of up to 5 s before, and no hold.

**Cause.** Records that move nothing waited for the next batch, and a standing robot has few.

**Fix.** An order from the robot's own software starts a batch, at most ten times a second. The first fix left out a speed
limit or priority that had changed in the last second, so a crash still lost 5 s of those.

**Test.** `LogAt.AStandingRobotsOrdersOutlastACrash` and `LogAt.ALimitThatKeepsChangingOutlastsACrash`.

**Cost.** A sync for each order. A plan that comes during it waits for it. Software that changes its limit on every tick
causes ten syncs a second, also while the robot stands.

**A relay's cause** also waited 5 s for a batch, and a kill after 1 s lost it in 6 of 8 runs.
Starting a batch for every hindrance but a wait for a turn was tried. It kept the reason, and changed the metres of 12
drawn sites by under 1%. But `tools/checks/search` then failed twice, where it passes without: seed 10 of
`useless-servers` drove 94.9% against a limit of 99, and seed 28 of `batching` 93.1% against 97. Why was not found.
