# One robot whose calls were slow took the pool from the rest

Area: blame. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**Showed.** Twelve robots shared two slots of a 100 ms model. One got an instruction on which the model took 2 s, and
the rest fell from 1.00 to 0.28 m/s for good.

**Cause.** Trials are not booked, so the pool never looked short, and they came each second. The robot also had eight
such calls before it lost its turn. With several relays, it was told that it was too late, and so tried each in turn.

**Fix.** A trial is costly if the last call overran by more than the tier has to spare. Two such calls on a new
instruction end the turn. The robot is told that the model fails on its frames, so it stays with its relay.

**Test.** `Blame.ARobotWhoseCallsHoldTheirSlotsIsTriedRarely`.

**Cost.** Its trial still holds a slot for as long as the model takes, once in 15 s.
