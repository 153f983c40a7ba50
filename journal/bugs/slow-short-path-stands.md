# A short, slow waypoint path never drove

Area: networks. Status: fixed.

**Found by** a model testing the fix for [noise in waypoints](waypoints-noise-spins.md), which caused it.

**Showed.** Five waypoints 100 ms apart, at 9 cm/s, drove 0 m in 15 s.

**Cause.** The test for "stay" asked 2 cm of whatever was left of the path, and with a slow model only the last steps
drive.

**Fix.** It asks that of the path's last 1.2 s. What is left means "stay" only if it has also slowed to half that pace.

**Test.** `Translate.AShortSlowPathDrivesToItsEndAndNoiseAfterAStopDoesNot`.

**Cost.** None.
