# With a 350 ms model, a waypoint path of 15 cm never drives

**Found by** a model testing waypoints.

**How it showed.** The path leads 15 cm ahead in 0.3 s, and stays there. The robot drove 0 m in 10 s.

**Cause.** A plan's steps count from its frame's capture, so the moving ones have passed when it arrives.

**Fix.** None: it is open, and safe. Nothing was built. Stretching such a path would drive a robot at a time when its
model said to stand, and take one that was already moving up to 15 cm past the spot. The relay cannot tell the two
apart, since it does not know what the robot drove meanwhile. A model can spread a short path over a second.

**Test.** `tests/known-bugs/models/short-path-never-drives.py` shows it.

**Cost.** None.
