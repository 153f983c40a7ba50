# A waypoint plan's first turn never drove

Area: models. Status: fixed.

**Found by** a model testing the connectors to models.

**Showed.** A 350 ms model pointed along a line 20° to the left. The robot drove 4 m straight on, and ended 1.37 m off
it.

**Cause.** The translation put the whole turn in a plan's first steps. Steps count from the capture, so those had passed
before the plan could start. Waypoints also ignored `angular_scale` in silence, so a model whose y points right was
mirrored.

**Fix.** The relay steers by pure pursuit, and counts no early turn as made: see [waypoints](../waypoints.md). The same
case now ends 1 cm off the line. A config that gives waypoints an `angular_scale` is refused.

**Test.** `Waypoints.*` in tests/relay, and `OutputConfig.WaypointsRefuseAScaleThatTheyWouldIgnore`.

**Cost.** The robot rounds corners. Models that give velocities are not touched.
