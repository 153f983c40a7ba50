# A robot's program could not exit while a sync of its log hung

Area: library. Status: fixed.

**Found by** a model testing logs.

**How it showed.** `close()` had not returned after 25 s.

**Cause.** The destructor joined the log's thread.

**Fix.** The library gives up after 10 s for the restraints and 3 s for the log, says so, and leaves the robot unfreed.

**Test.** `test_a_robot_whose_log_hangs_exits_and_tells_of_no_done`, in `tests/real/restraints`.
