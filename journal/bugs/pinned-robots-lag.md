# Robots pinned to a few slots drive a quarter slower than the rest

**Found by** the simulator's search, on seed 770384.

**Showed.** Four robots pinned to seven slots make 75% of the others' speed, against a limit of 80.

**Cause.** At expiry 500 a turn takes 2.7 slots, so seven hold two turns and leave 23% over. A third turn would lack
more than half of its calls.

**Fix.** None. One more server ends it.

**Test.** `tests/known-bugs/relay/pinned-robots-lag.py`, which is expected to fail.
