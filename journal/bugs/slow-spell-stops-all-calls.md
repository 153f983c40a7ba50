# After a slow spell a relay made no more calls, and its fleet stood for good

Area: blame. Status: fixed.

**Found by** the simulator's search, at seed 5449. Fourteen robots stood beside 38 idle servers, whose model had been three times slower for a while.

**Cause.** Calls that were given up left a pace just past the robots' budget. By the forecast a call still had a slim chance, so robots kept their turns
and sent no trials. But each frame that came seemed too late for a slot. Probes were copied from frames that got a slot, or were not due. So nothing could correct the pace.

**Fix.** When no tier has had a call for a second, a frame that no tier would take is copied to a server that is due for a probe. On the test's fleet, 13 seeds of 16
stood before, and none does now.

**Test.** `Recovery.FramesThatSeemTooLateForEverySlotAreStillProbes`.

**Cost.** None: the 120 sites drive as far.
