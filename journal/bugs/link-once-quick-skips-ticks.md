# A link that was now and then quick lost a tick in each full stop

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** The link took 2.7 ms, and 0.1 for one command in fifty. Each step of a brake then waited 1.7 ms
longer than a tick, until one was late.

**Cause.** The next command may be a quick one, so the loop rightly waits, but the brake had no way to win that time
back.

**Fix.** [Shorter steps](../short-steps.md) win back 20 ms in a stop, unless a timeout leaves it nothing to spare.

**Test.** `MotorLoopTest.ALinkThatWasOnceQuickCostsNoTickInAStopFromTopSpeed`.

**Cost.** None beyond those steps.
