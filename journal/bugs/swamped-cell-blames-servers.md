# On a swamped cell, status called sound servers too slow

Area: status. Status: fixed.

**Found by** a model that watched 60 real robots in a cell which carries a fifth of their frames.

**Cause.** Frames that had waited for the radio left their calls too little time. Three late calls in a row show a server as slow, and `radio_full` came last.

**Fix.** While most robots lack air, `radio_full` comes before its effects, at their level. Late calls are then `calls_late`, which does not say that the servers are slow.
The table of servers still marks them as slow.

**Test.** `Verdict.ASwampedRadioComesFirstAndItsLateCallsAreNotBlamedOnServers`.
