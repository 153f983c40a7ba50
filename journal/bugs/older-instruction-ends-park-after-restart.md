# After a restart, an older instruction ended a later park

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A console latched an instruction during an outage. A person parked the robot, the bridge restarted,
and it drove 5.2 m.

**Cause.** Whatever had not been heard before a restart was taken to be newer than all that was saved.

**Fix.** Each saved order keeps its time, and a saved park stands against anything older.

**Test.** `RulesTest.WhatWasSaidInAnOutageUndoesNothingLaterThatARestartHasKept`,
`RandomHistories.OnlyALaterOrderEndsAPark`.

**Cost.** If a reboot sets the wall clock back, only an order from after the bridge's start ends a saved park or hold.
