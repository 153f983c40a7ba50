# One wild reading latched a fault of the brakes

Area: bases. Status: fixed.

**Found by** a model testing faults that other projects' users have reported.

**Showed.** One reading of -12 m/s, between readings of 0.5, halted a robot until a person cleared it.

**Cause.** Its 24 cm counted at once.

**Fix.** A reading that is too fast all by itself is passed over, unless another was within 3 s. A bound by `max_speed`
would have discarded a true runaway.

**Test.** `FollowingCheck.ACounterThatWrapsOnceIsNoFaultButARunawayIs`.

**Cost.** A sudden runaway is found one reading later. A wrap that a driver's mean spreads over several readings still
latches.
