# Parked robots made a fault a warning

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** With seven robots parked, a halt of both working ones was only a warning.

**Cause:** Parked robots were left out of the part, but not of the whole.

**Fix:** A quarter is a quarter of the robots that have a task, for `long_waits` too.

**Test:** `Verdict.ParkedRobotsDoNotThinAFault`.

**Cost:** A small night shift reaches a fault sooner.
