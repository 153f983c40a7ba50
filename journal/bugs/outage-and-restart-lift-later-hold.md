# With a restart in the outage, a repeater's older false lifts a later hold

**Found by** a model testing the latest fixes.

**Showed.** repeat-after-outage-lifts-later-order, plus a clean restart. A console repeats true at 10 Hz, loses its
radio, and changes to false. Two seconds later a person holds the robot. The bridge restarts, and the radio returns 7 s
after that. It drove 4.1 to 5.1 m in 14 s: 3 of 3 runs (Cyclone 2, Fast DDS 1).

**Cause.** `steady_since` and `heard_at` are not saved. Once the 5 s of catching up are over, `OrderTopic::hear` dates
an inherited publisher's changed word as now, although that publisher has not been heard since the restart.

**Fix.** None yet.

**Test.** `tests/known-bugs/ros/outage-and-restart-lift-later-hold.py`, which is expected to fail.
