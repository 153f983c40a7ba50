# A passing delay left a cell's limit low for seconds

Area: radio. Status: fixed.

**Found by** the simulator's search. In fleet 3310571, 6 of 30 robots drove 2 s after the last fault.

**Cause.** The delay passed for a jam, so the limit fell to what little was crossing. Only a load that had crossed before was tried again at once, and there had been none.

**Fix.** Frames show a rate by the time that they take. A limit under 30% of that rate rises at once to 60% of it. A shaper's burst can fake such a rate,
so it is tried only once until the cell has had room to spare.

**Test.** `tests/search/saved/recovery-3310571.toml`, which failed on 4 seeds of 8.
