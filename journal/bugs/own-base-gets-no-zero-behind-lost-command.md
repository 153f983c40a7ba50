# A program's own base got no zero behind a lost command

Area: bases. Status: fixed.

**Found by** a model that reviewed [the fix for a descriptor's queue](queued-command-moves-stopped-robot.md).

**Cause.** Only `descriptor_base` queued that zero. Any other base that delivered the command late drove on it for a whole timeout.

**Fix.** The guard itself sends one zero, once a base that only knows a timeout should have stopped after a lost command. The descriptor's own rule is gone.

**Test.** `TimeoutBaseTest.ZeroFollowsALostCommandOnceTheBaseShouldHaveStopped`.
