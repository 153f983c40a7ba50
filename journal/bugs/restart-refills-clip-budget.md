# A restart can refill the budget for clips

Area: logs. Status: fixed.

**Found by** a model testing the robot.

**How it shows.** A robot had spent the halts' half of 30 MB of savings. After a restart, a halt got a clip with `clips_mb = 8`, or with a clock that
began in 1970. A robot that restarts often can so wear its card faster than `clips_gb_a_day` allows.

**Cause.** `Clipper` worked out what was spent from the clips on the disk, and the times in their names. A deleted clip costs nothing, and a step of the clock,
either way, counts as time that has passed.

**Fix.** `ClipBudget` saves the count after each write, with the time until which it has been credited. That time never goes back, so no clock earns a span twice.
Counting no time for a step would deny clips to a board with no clock, so time spent running counts too, and is saved each ten minutes until the savings are whole.
A debt and the last mark also outlast a restart now: before, each restart gave a mark one clip.

The first setting of a board's clock earns nothing. A clock that was once far ahead earns only running time afterwards.

**Test.** `test_a_restart_does_not_refill_the_budget_for_clips`, `Clips.ABoardWithNoClockEarnsItsBudgetOnlyByRunning`, `Clips.TheFirstSettingOfABoardsClockEarnsNothing`.
