# A robot whose base blocked was driving under a green verdict

Area: status. Status: fixed.

**Found by:** a model testing the fixes to status.

**How it showed:** The base's `send()` never returned. The robot stood for good, and status said that it
drove.

**Cause:** All that a robot reports came from its ticks' reports, and those had ceased.

**Fix:** A robot whose frames still come, and whose motor loop has not reported for a second, is halted for
late commands.

**Test:** `RobotTest.IsHaltedWhileFramesComeAndNoTickEnds`.

**Cost:** None.
