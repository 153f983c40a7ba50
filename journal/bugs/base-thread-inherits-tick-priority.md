# A thread that a base started inherited the tick's priority

Area: library. Status: fixed.

**Found by** a model testing the robot library.

**How it showed.** A base's library started a worker at its first `send()`. Each of that worker's bursts cost a tick: 16 in 8 s.

**Cause.** The worker got priority 40, and a tick cannot preempt an equal.

**Fix.** Urgent threads ask for `SCHED_RESET_ON_FORK`. Only the lab's bare timer still hands its priority down.

**Test.** `tests/real/programs/test_inheritance.py`, `test_only_threads_with_deadlines_are_urgent_and_they_hand_that_down_to_none`.

**Cost.** None.
