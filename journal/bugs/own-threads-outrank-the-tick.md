# Leash's own threads outranked its tick

Area: library. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** A thread with `SCHED_FIFO` 50 made the `Robot`, on one core. Up to 120 of 400 ticks gave no command.

**Cause.** Every thread inherited that priority, and only the tick thread lowered itself to 40.

**Fix.** Each thread with no deadline begins with `io::begin_thread`, which drops a real-time priority. `leash robot` drops its own first, for the sake of DDS's threads. The caller's thread is left alone, since it may not be allowed its priority back.

**Test.** `tests/real/programs/test_inheritance.py`, `test_only_threads_with_deadlines_are_urgent_and_they_hand_that_down_to_none`.

**Cost.** A ROS bridge that got its priority from `chrt` alone now needs `LimitRTPRIO=40`.
