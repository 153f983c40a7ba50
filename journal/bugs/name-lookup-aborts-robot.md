# A name look-up aborted a robot that could start no thread

Area: networks. Status: fixed.

**Found by** a model testing under stress.

**How it showed.** At its limit of tasks, a driving robot ended with SIGABRT within 5 s.

**Cause.** Each look-up starts a thread, and nothing caught the failure.

**Fix.** That is a failed look-up, so the last answer stays. The thread that saves orders starts with its node. A key's note and a region's polls do without a thread if they must.

**Test.** `tests/real/programs/test_inheritance.py`, `test_a_robot_drives_on_though_no_thread_can_start`, for the look-up alone.

**Cost.** One idle thread in each node that has had no order.
