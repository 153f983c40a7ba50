# A pause of the model was held against the robots that were in turn

Area: blame. Status: fixed.

**Found by** a model attacking [the limit on robots whose calls hang](sometimes-slow-robot-takes-the-pool.md).

**Showed.** After a pause of 9.5 s on a short pool, those robots stood for 18 to 30 s, and status blamed their frames.

**Cause.** Robots in line have no calls, so only those in turn met the pause, and they alone seemed to hang.

**Fix.** Only calls that began after an earlier hang of that robot had ended count against it, and no probe does.

**Test.** `Blame.APauseOfTheModelIsNotHeldAgainstTheRobotsThatWereInTurn`.

**Cost.** A robot's first hangs in half a minute are free. One that is in turn for two long pauses within that time is
still blamed for the second.

The old limit had also hidden a fault of the rule for [stuck servers](drawn-fleets-recover-slowly.md). When one robot's calls
held every slot, the whole pool was given up, and the others then drove 0.71 of the time. Servers now leave their tiers only while
some other is not stuck, which gives 1.00. `Blame.ARobotWhoseCallsHoldTheirSlotsIsTriedRarely` shows it.
