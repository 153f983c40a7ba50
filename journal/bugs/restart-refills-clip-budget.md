# A restart can refill the budget for clips

Area: logs. Status: open.

**Found by** a model testing the robot, and shown by `tests/known-bugs/clips/restart-refills-clip-budget.py`.

**How it shows.** A robot had spent the halts' half of 30 MB of savings. After a restart, a halt got a clip with `clips_mb = 8`, or with a clock that
began in 1970. A robot that restarts often can so wear its card faster than `clips_gb_a_day` allows.

**Cause.** `Clipper` works out what was spent from the clips on the disk, and the times in their names. A deleted clip costs nothing, and a step of the clock,
either way, counts as time that has passed.

**Why it is open.** It needs a saved count of the bytes written. Counting no time for a step would deny clips to halts after each boot of a board with no clock.

**Workaround.** Keep `clips_mb` well above a fifth of a day's budget, as the defaults do, and start the robot after its clock is set.
