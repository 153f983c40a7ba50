# A keeper turned tighter than any of its commands

Area: bases. Status: fixed.

**Found by** a model testing the core.

**Showed.** With a least radius of 2 m, the keeper's motors were asked for 1.05 m above 0.1 m/s, and 0.52 m above 0.03
m/s.

**Cause.** Each axis rose at its own full rate. The speed trailed its commands, while the turn rate reached its own in a
few milliseconds.

**Fix.** On taking a command, the keeper slows the turn's rise so that it ends no sooner than the speed's. The keeper
needs no radius, and no frame changes. Brakes are untouched. Over 750 drawn changes of course, with one command in ten
lost, the worst excess fell from 0.256 rad/s to none. Where the speed changes sign between two commands, 0.011 rad/s is
left: ending that would brake the turn of every base that spins on the spot.

**Test.** `Ramp.NeverTurnsTighterThanItsCommandsDo` and `Ramp.HardlyTurnsAsItsSpeedPassesZero`.
