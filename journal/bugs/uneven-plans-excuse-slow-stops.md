# Plans whose speeds varied excused every slow stop

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** With plans that changed between 1 and 0.7 m/s, five stops of 527 ms brought no halt, though odometry was
exact.

**Cause.** Commanded bends counted as noise, which took up to 800 ms of doubt off a stop. Such a stop also cleared the
excess of earlier ones.

**Fix.** Only bends that the commands do not explain are noise. A stop that needs the doubt clears nothing, and adds a
little. [Timing real stops](../timed-stops.md#roughness-that-was-commanded) has the options.

**Test.** `TimedStops.UnevenPlansExcuseNoSlowStopAndBlameNoSoundBase` and
`TimedStops.AStopThatOnlyRoughOdometryExcusesClearsNothing`.

**Left.** On random uneven plans, 39 of 1,000 such bases pass their first stop: `suites/uneven-plans-excuse-first-slow-stop`. The rule that found more
[also halted sound bases](../timed-stops.md#stops-that-follow-a-plans-own-slowing).

**Cost.** Five false halts in 1,360,000 simulated stops, all on the two roughest kinds of odometry.
