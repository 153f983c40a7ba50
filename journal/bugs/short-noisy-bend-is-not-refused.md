# Few or sparse waypoints hid a tight turn, or a stop

Area: relay. Status: fixed.

**Found by** a model testing the fixes to waypoints.

**Showed.** Five waypoints on a circle of 0.3 m, with 3 mm of noise, drove a steered robot. So did a quick circle with
waypoints 0.5 s apart. Five noisy ones that stopped behind it sent it 4 m away.

**Cause.** Such a path's own shape looks like noise, and its noise is poorly measured.

**Fix.** What noise may excuse is bounded. It excuses a short path's bend only if that path also ends straight ahead. In
doubt, a short path behind the robot stops.

**Test.** `Waypoints.FewOrSparseOnesHideNoTightTurnAndNoStop`.
