# A slow spell stayed a fault after the robots parked

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** The model was quick again, and 45 s later someone was still paged.

**Cause.** Relays try a server only with a robot's frame, and its last health passed for the present one.

**Fix.** While no robot wants its plans, such a server is `servers_untried`, at the level `unknown`.

**Test.** `Absence.AServerThatNoRobotTriesIsNotKnownToBeSlowStill`.
