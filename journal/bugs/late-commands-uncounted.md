# Late commands never reached status or the alert

Area: status. Status: fixed.

**Found by** a model testing what operators see.

**How it showed.** A port stalled five times. The log had five missed ticks, and status none.

**Cause.** The tally counted only skipped ticks.

**Fix.** `Report::misses()` counts both.

**Test.** `PilotTest.NoCommandFromBeforeAFreezeIsSent`.

**Cost.** None.
