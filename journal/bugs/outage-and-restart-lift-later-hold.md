# With a restart in the outage, a repeater's older false lifted a later hold

Area: orders. Status: fixed.

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A console changed to false during an outage. A person held the robot, the bridge restarted, and it
drove 4 to 5 m.

**Cause.** A loss was seen only as a break in steady repeats, and a restart forgot those.

**Fix.** Each publisher's last message number is saved, so a loss shows after a restart too.

**Test.** `RulesTest.WhatWasSaidInAnOutageUndoesNothingLaterThatARestartHasKept`.

**Cost.** None of its own.
