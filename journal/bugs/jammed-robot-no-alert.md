# A robot with jammed wheels raised no alert

Area: status. Status: fixed.

**Found by:** a model testing status and alerts.

**How it showed:** The verdict was green one second in four, which restarted the alert's five minutes each
time. The robot's `driven_m` rose 3 m a minute.

**Cause:** The halt ends after 3 s so that the robot can try again. Status judged only the present moment, and
the tally counted commands.

**Fix:** Any fault that halts a robot twice, with no metre between, stands until it has driven a metre or
parked. Local stops and zero limits are orders, and are left out. After the wheels have failed to follow,
distance is credited only once a whole metre has gone by without that halt.

**Test:** `Cluster.JammedWheelsAreASteadyWarningAndDriveNoMetres`.

**Cost:** The warning outlasts its cause by one metre. The first retry was still green, so a jam now stands from its first halt.
