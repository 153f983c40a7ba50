# An order that was queued for over 5 s counts as brand new, and lifts a later hold or stop

**Found by** a model testing the latest fixes.

**Showed.** A console's radio stalls for 6.5 s and keeps its queue (tbf), with all clocks right. At the start it says
false once on `leash/hold` (`--release`: releases `stop`). A second later the robot is held (stopped by hand) locally.
It drove 3.8 m in 8 s. Hold: 4 of 4 runs (Cyclone 3, Fast DDS 1). Release: Cyclone 1 of 3, Fast DDS 1 of 1; the saved
stop was deleted.

**Cause.** `age_of` (src/ros/origin.h) gives age 0 to a best-effort delivery whose stamp is over 5 s old, taking it for
a wrong clock. A queue delays best-effort packets too. e72b5b9 added that reader for releases. A mend could learn each
sender's clock offset beforehand, or leave such an order undated.

**Fix.** None yet.

**Test.** `tests/known-bugs/ros/queued-order-counts-as-fresh.py`, which is expected to fail.
