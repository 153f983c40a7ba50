# A hold that was set just before `exit()` was lost

Area: library. Status: fixed.

**Found by** a model testing bases and the robot library.

**How it showed.** With syncs of 200 ms, the next run had no restraints, and drove 2.2 m.

**Cause.** Only the destructor made the last save.

**Fix.** The destructor and an exit wait for the disk in one routine, after the listeners, which may still restrain the robot.

**Test.** `test_a_hold_a_limit_and_a_pin_outlast_an_exit`, in `tests/real/restraints`.
