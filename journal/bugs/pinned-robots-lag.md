# Robots pinned to a few slots drive a quarter slower than the rest

Area: pacing. Status: open.

**Found by** the simulator's search, on seed 770384.

**Showed.** Four robots pinned to seven slots make 75% of the others' speed, against a limit of 80.

**Cause.** A turn of theirs needs 5.1 slots, so seven hold only one. Each robot then drives for a quarter of the time, where the others drive for a third.

**Tried.** [Squeezing in a second turn](../one-breaker.md#still-open) gave 71 to 84% of the others' speed, since the two robots take each other's slots. A sparser stride gave 77%,
and longer turns 69%. About 75% is this fleet's ceiling. More servers of that version end it.

**Test.** `tests/known-bugs/relay/pinned-robots-lag.py`, which is expected to fail.
