# A relay aborted when it woke from a pause of over an hour

Area: relay. Status: fixed.

**Found by** a model testing status, metrics and capacity.

**Showed.** `map::at` threw on the sampler's thread, in 7 of 8 runs.

**Cause.** The first snapshot after the pause still listed nodes that had been silent for an hour. The registry forgot
them for their age, and the sampler then looked them up.

**Fix.** The registry forgets no node that is listed in that round.

**Test.** `Sampler.OutlivesAPauseThatIsLongerThanItsMemory`.

**Cost.** None.
