# With UTM positions, a robot rested 0.6 m inside a held area

Area: orders. Status: fixed.

**Found by** a model testing robots outdoors.

**How it showed.** The order exited with 0, and the robot passed the promised 0.3 m.

**Cause.** At 5,400 km, a float moves in steps of 0.5 m.

**Fix.** A corner beyond 100 km is refused, and a position beyond that is none.

**Test.** `test_bad_input_changes_nothing`, `Whereabouts.GrowByWhatWasCommandedSinceThePositionUntilThatIsTooOld`.
