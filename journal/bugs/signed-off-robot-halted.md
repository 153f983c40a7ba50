# A robot that signed off during a halt stayed a warning

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** It exited while its wheels were blocked. For an hour status said "1 of 1 robot is halted",
and the one that it counted was driving.

**Cause:** The 3 s halt was treated like an overrun, which does outlast an exit.

**Fix:** Only an overrun outlasts a sign-off. Such a robot is counted in the sentence, but not toward a fault.

**Test:** `Verdict.OnlyAnOverrunOutlastsASignOff`.

**Cost:** None.
