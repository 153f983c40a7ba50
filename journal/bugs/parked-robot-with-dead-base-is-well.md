# A parked robot that could not drive was named nowhere

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** A parked robot's camera died. Status exited with 0, and did not name the robot.

**Cause.** A parked robot's hindrance counted only if it was a fault of the wheels.

**Fix.** A failed log or base is a warning. Any other hindrance is a note, since a parked robot may turn its camera off.

**Test.** `OneVerdict.AParkedRobotsLogAndBaseAreWarningsAndItsCameraIsANote`.
