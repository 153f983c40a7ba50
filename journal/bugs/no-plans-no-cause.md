# A robot with no plans was well for a minute, and never had a cause

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** One of two robots lost its large packets, or its camera fell 450 ms behind. It stood for 45
s under a green verdict.

**Cause:** Status needed a cause from the relay, which has none for a turn that brings no frame, and drops its
cause while it tries again. The robot knew, and did not say.

**Fix:** The robot reports why its last try brought no plan, until a plan drives it or it parks. Status uses
that when the relay has no cause, and says when the cause is not known. Where the robot's own camera, link or
disk take the time, it names them with their figures, and not the model.

**Test:** `Cluster.ARobotWhoseTurnsBringNothingIsWithoutPlans`, `Cluster.ASlowDiskIsNotBlamedOnTheModel`.

**Cost:** A few bytes of telemetry. A robot of 0.3.0 does not report this, and shows only in `long_waits`.
