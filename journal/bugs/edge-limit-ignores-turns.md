# On a slow edge, a turning robot's sides went three times too fast

Area: orders. Status: fixed.

**Found by** a model that compared Leash with the standards.

**How it showed.** On an edge of 0.2 m/s, the sides reached 0.6 m/s.

**Cause.** `maxSpeed` was an ordinary limit, which bounds only the centre.

**Fix.** The edge's restraint also has a reach, and bounds the speed plus the turn rate times that reach. The pilot slows the
whole plan, as a relay does, and further if the ramp between two steps would pass the limit. The guard refuses or cuts a schedule
that was made for a higher limit and passes this one.

Slowing step by step in the guard would waste less, but an older reader's audit could not explain those commands. A plan that is
slowed whole is logged in fields that every reader knows.

**Test.** `test_no_corner_passes_an_edges_speed_and_the_log_still_explains_each_tick`,
`SoftwareTest.UnderARimLimitNoPointIsTooFastEvenBetweenADriveAndATurn`,
`GuardTest.ARimLimitRefusesAndCutsATurnThatWasNotSlowedToIt`.

**Cost.** By that sum, a robot of 0.8 by 0.5 m takes a bend of 2 m at 70% of `maxSpeed`, and 13 s to turn round at 0.2 m/s.
