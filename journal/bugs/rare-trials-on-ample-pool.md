# On an ample pool of two speeds, a failed robot was tried only every 15 s

Area: blame. Status: fixed.

**Found by** a model testing the relay.

**Showed.** With one quick slot and 32 slower ones, mostly idle, a robot whose frames had been rejected had its next
plan 12 s after the mend.

**Cause.** A trial counted as costly if any of the robot's tiers was booked up, and the best one nearly always is.

**Fix.** The cost is judged for each tier. Tiers with room get a trial each second, and only the full ones back off.

**Test.** `Blame.ARobotThatWasRejectedIsSoonTriedOnTheTierThatHasRoom`.

**Cost.** A failing robot sends a frame each second on a short pool too.
