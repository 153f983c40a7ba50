# A sound robot was halted for a plan that slowed before an eased stop

Area: bases. Status: fixed.

**Found by** a model that fed the stop timer odometry as real bases give it, in virtual time.

**How it showed.** With `stop_within_m` set, and odometry well within `lag_ms`, a plan slowed and its lease ran out. Up to one such stop in six halted the robot,
until a person cleared it.

**Cause.** The fall was timed from the highest reading near the lease's end. Lagging odometry then still showed the speed from before the plan slowed, so the plan's slowing
and the ease read as one long fall.

**Fix.** [The fall is timed from the lease's last command](../timed-stops.md#stops-that-follow-a-plans-own-slowing), and in its direction.

**Test.** `TimedStops.NoSoundBaseRaisesAnAlarmThoughItsPlansSlowOrReverseJustBeforeAnEasedStop`.
