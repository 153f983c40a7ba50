# A link of 0.1 to 3 ms made the loop skip ticks

**Found by** a model checking a fleet's record against the promises.

**How it showed.** With no stall, ticks slid through their periods in each ramp until a command was late: 22 gaps in
ten runs, of which eight never reached top speed.

**Cause.** A slow command rightly puts the next off, but a ramp at the full rate never wins that time back.

**Fix.** The loop measures what its commands lose, and schedules leave three times that unused in each step of a rise.
The same runs now have no gap.

One part stays. The full brake has no slack, so its ticks still slide, by up to 13 ms where the old documents promised
7.7. No sender can do better. To keep P4 whatever the next delay is, it must pass on all but 1 ms of each delay over
the least. For this link that is 0.62 ms a step, or 7.5 ± 2.2 ms over the twelve steps from 1 m/s. Smaller steps would
stop the robot no sooner, and are not the full brake of P3 or of the log. A link that varies by 5 ms can lose a tick
late in such a brake, which the base then ends by itself.

**Test.** `MotorLoopTest.ALinkThatTakes0To3MsCostsNoTickAndCrowdsNoCommands`.

**Cost.** Such a robot accelerates about a tenth more gently. Others are unchanged.
