# On a short pool, a robot that keeps restarting can wait twice as long as the rest

Area: blame. Status: fixed.

**Found by** the outside check, at 67 s against 30. Today a simulated robot that restarts every 11 s waits 14, 25, 33 and 14 s on four
seeds, and the others 18 to 20. Release 0.3.0 gives it up to 50. Under another name, and so other draws, it was within 5 s of them on twelve seeds.

**Cause.** Not traced. It likely misses turns that fall while it is down, or restarts in the middle of one.

**Not fixed.**

**Test.** `Cells.ARobotThatKeepsRestartingWaitsNoLongerThanTheRest`. The mend is in [one-breaker.md](../one-breaker.md#the-known-bugs).
