# A forked worker's Robot said nothing, if its parent had had one

Area: library. Status: fixed.

**Found by** a model reviewing these fixes.

**How it showed.** The worker's robot halted, and its console stayed empty.

**Cause.** The console's thread does not exist in a forked child.

**Fix.** A child makes a console of its own when it first speaks.

**Test.** `Python.AWorkersRobotHasAConsoleThoughItsParentHadOne`.

**Cost.** None.
