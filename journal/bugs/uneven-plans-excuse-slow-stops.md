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

**Then.** On random uneven plans, 39 of 1,000 such bases still passed their first stop. A weak brake rounds off the commands' bends, and that passed for noise.
The commands are now also fitted as a base with this stop's own rate would follow them. That found 33 of the 39, and false halts stayed at 22 in 2,125,000 stops of sound bases.
The test is `TimedStops.ABaseThatIsTooWeakForItsPlansBendsDoesNotPassForRoughOdometry`.

**Left.** The other six have odometry at 10 Hz: `suites/uneven-plans-excuse-first-slow-stop`. Their stops begin at the very peak of a rise, which readings so far apart miss, so
the falls measure 466 to 483 ms. Each is logged as too slow, and counts toward a halt. A rule with less doubt
[halted sound bases](../timed-stops.md#stops-that-follow-a-plans-own-slowing).

**Cost.** Five false halts in 1,360,000 simulated stops, all on the two roughest kinds of odometry.
