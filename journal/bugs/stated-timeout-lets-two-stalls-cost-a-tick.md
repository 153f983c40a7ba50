# Two short stalls cost a tick if a base that obeys deadlines also stated a timeout

Area: bases. Status: fixed.

**Found by** a model checking the core's promises on real processes.

**Showed.** With `base_timeout_ms = 50`, two pauses of 11.3 ms in a stop from 1 m/s lost a tick in 10 stops of 10.

**Cause.** The timeout was taken off the time that a stop has to spare, for every kind of base.

**Fix.** It is taken off only for a base that knows nothing else. Any other brakes from its deadline.

**Test.** `Deadlines.AStatedTimeoutTakesNoShortStepFromAStop`.
