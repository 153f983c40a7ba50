# After a crash, a limit's own publisher could not lift it

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A publisher changed its limit five times in 3 s. After a SIGKILL, its 0 was taken for a repeat.

**Cause.** Notes of who gave a limit are rationed, so the note had an older word than the limit's file.

**Fix.** The note says when it is rationed, and names the last order's publisher, which is then given the saved
limit. An order from another publisher is noted at once.

**Test.** `RulesTest.ALimitsOwnPublisherLiftsItAfterACrashThatLostItsLastWords`.

**Cost.** None.
