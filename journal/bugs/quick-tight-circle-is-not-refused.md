# A tight circle passed if it was quick enough

Area: relay. Status: fixed.

**Found by** a model testing clients and connectors.

**Showed.** A steered robot refused a circle of 0.3 m at 0.6 m/s, but swung 2 m wide on it at 0.9.

**Cause.** Two chords of 1.2 s cannot show over half a turn, so the path seemed to lead behind the robot.

**Fix.** The turns of eight short chords are added up. Where that sum is more than two chords can show, it is the path's
bend.

**Test.** `Waypoints.ATightCircleIsAsTightAtAnyPace`.
