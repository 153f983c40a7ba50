# Plans grew too old in the queue of a controller that reads slowly

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** Behind a reader that took 17.5 ms, 11 of 11 late plans began on frames over 500 ms old.

**Cause.** `descriptor_base` leaves the usual wait out of the time at which a command left, for the ramps' sake. So the
guard allowed only 12 ms for the link.

**Fix.** The base states that wait too, and the guard allows for it in P1 and P3.

**Test.** `Descriptor.TheGuardIsToldOfTheUsualWait` and
`TimeoutBaseTest.NoPlanStartsThatWouldGrowTooOldInTheBasesQueue`.
