# A clip's write that never returns blocks the robot's exit

Area: logs. Status: fixed.

**Found by** a model testing the robot.

**How it shows.** With a clip's `fdatasync` held, `close()` had not returned after 30 s.

**Cause.** `Custodian::finish` waits for the clip for a limited time, but `ClipThread`'s destructor then joins the thread.

**Fix.** The threads for clips and for the ring of images own what they use, and are left behind once one write has lasted 10 s at the exit. The robot says so.
A limit on the whole wait would have cut off the clip on a card that is only slow. The exit still waits for the log's own writes.

**Test.** `test_a_robot_exits_though_a_clips_write_never_returns`.
