# One key at two relays was missed

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** Two robots with one key each reached one relay. Status counted one robot, and blamed a sound relay.

**Cause.** Only several rounds tell that from a restart, and status made one. Only relays served the metric.

**Fix.** Status asks again while relays hear two boots of a robot or server. The watcher serves the metric. Status takes up to 2 s
longer just after a restart.

**Test.** `Status.AsksAgainWhileTwoRelaysHearTwoBootsOfOneRobot`, and
`Absence.TwoServersWithOneKeyAreFoundThoughNoRelayHearsBoth`.
