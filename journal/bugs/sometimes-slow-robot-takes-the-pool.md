# A robot some of whose calls hung took the pool

Area: blame. Status: fixed.

**Found by** a model testing the new rules of blame.

**Showed.** Three in ten of one robot's calls held a slot for 3 s. Four others, on six slots, fell from 0.99 m/s to 0.7.

**Cause.** A turn books the slots that its calls should take, and nothing counted those that they did take. The robot's good
answers cleared it of each run of late ones.

**Fix.** The relay keeps each robot's use of slots over the last half minute. A robot gets no turn while that is more than
its share, if far more of its use is overdue than of the others'.

The others' speed, against that beside a sound robot, in virtual time:

| slots, robots | before | overdue time is repaid from the share | and all its calls count | **only if it hangs more than the rest** |
| --- | --- | --- | --- | --- |
| 6, 5 | 0.75 | 0.88 | 0.93 | 0.98 |
| 3, 2 | 0.33 | 0.33 | 0.71 | 0.83 |
| 4, 10 | 0.63 | 0.84 | 0.87 | 0.90 |
| 2, 6 | 0.53 | 0.74 | 0.80 | 0.83 |

The middle two punished bad luck. With a heavy tail for all robots, the longest wait rose from 40 to 57 s, and after a spell
that hung every call, light robots stood 9 s longer. The last leaves both within a second.

**Test.** `Blame.ARobotSomeOfWhoseCallsHangLeavesTheRestTheirSlotsUntilItIsMended`.

**Cost.** The robot itself falls from 0.30 to 0.14 m/s on those six slots, and from 0.69 to 0.37 on twelve. On two to four
slots the others still lose a tenth to a sixth, since its share comes in bursts that fill the pool.

What was left is mended in [one-breaker.md](../one-breaker.md#the-known-bugs).
