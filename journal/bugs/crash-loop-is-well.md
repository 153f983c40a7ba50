# A robot in a crash loop was well

Area: status. Status: fixed.

**Found by:** a model testing the fixes to status.

**How it showed:** Its program died before its first plan, and was restarted each second. It never moved, and
the verdict stayed green.

**Cause:** Every wait begins again with a boot, and the robot was never silent for 2 s.

**Fix:** Relays and watchers remember its last four boots. After three restarts in 30 s, a robot with a task
counts as halted until a boot drives a metre.

**Test:** `Verdict.ARobotThatKeepsRestartingIsHaltedUntilItDrives`.

**Cost:** None.
