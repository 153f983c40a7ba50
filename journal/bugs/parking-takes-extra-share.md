# Robots that parked between short trips took more than their share

Area: blame. Status: fixed.

**Found by** a model testing the rules of pacing.

**Showed.** Six of twelve robots parked for 0.3 s after each 1.3 m, and got 1.35 times the calls of the rest.

**Cause.** A robot that has yet to move on its trip is due 2.5 s early, since it may have to turn round. After so brief a
park, that came out of the gap which its last turn had earned the others.

**Fix.** The head start reaches back no further than the end of the last turn.

Simulated server time, over that of the others, for each second that the robots want plans:

| trip, park | 0.7 m, 0.3 s | 1.3 m, 0.3 s | 2.5 m, 0.3 s | 5.5 m, 0.3 s | 1.3 m, 2 s |
| --- | --- | --- | --- | --- | --- |
| before | 1.68 | 1.49 | 1.35 | 1.19 | 1.49 |
| now | 1.11 | 1.17 | 1.18 | 1.04 | 1.46 |

**Test.** `Turns.ComeNoSoonerForRobotsThatParkBetweenShortTrips`.

**Cost.** Such a robot's first metre comes up to 2.5 s later.

**Still open.** A longer park counts toward the gap, so that robot has more of the pool while it wants plans.
That is now mended too: see [one-breaker.md](../one-breaker.md#the-known-bugs).
