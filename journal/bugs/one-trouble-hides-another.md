# A robot on its fallback hid its low disk

Area: status. Status: fixed.

**Found by:** a model reading the code.

**How it showed:** The finding `disk_low` was missing while the robot had a worse trouble.

**Cause:** Findings were made from each robot's worst trouble alone.

**Fix:** They are made from all. The list of robots still shows each one's worst.

**Test:** `Verdict.OneTroubleOfARobotHidesNoOther`.

**Cost:** None.
