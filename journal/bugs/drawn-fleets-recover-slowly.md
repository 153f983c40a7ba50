# A few drawn fleets recover too slowly

**Found by** the simulator's search, on five of about 1,100 new seeds. Three still fail. In 880096 no plan drives after
two `slow_cpu` faults on the relay have ended. In 830644 one robot of six drives within 2 s, and in 830083 plans drive
45% of the last ticks, against 78%.

**Not fixed.** None has been traced. 830083 passed before the changes to blame, placement and large messages, so it may
be a regression.

**Test.** `tests/known-bugs/relay/drawn-fleets-recover-slowly.py`.
