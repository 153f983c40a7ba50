# Odometry that proved nothing passed for fresh

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** A frozen reading whose stamp lay in the future kept a robot driving: its wheels ran 5 m at twice their
commands. Readings that were 1.2 s old kept ending the halt that they had caused. Stamps below zero crashed the program
within seconds of its start.

**Cause.** Four places put now in the place of a future stamp before anything looked for a repeat. Nothing tested a
reading's age, and a negative time indexed a ring.

**Fix.** One `OdometryGate` admits a reading: its raw stamp rises, it is under a second old, and its speeds are
possible. Only such a reading shows rest, ends a halt, is logged, or counts in the bench test.

**Test.** `FollowingCheck.StampsOfAClockThatIsAheadCountOnlyWhileTheyRise`,
`FollowingCheck.StampsThatAreOverASecondOldNeverEndTheHalt` and
`Descriptor.AFrozenReadingShowsNoRestThoughItIsStampedAhead`.
