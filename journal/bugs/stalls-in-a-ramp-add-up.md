# Short stalls in one ramp add up to a missed tick

**Found by** a model checking the tests that the new ticks changed.

**Showed.** Two stalls of 11 ms in one stop lose a tick, and the robot falls silent until it rests. After one of 12 ms,
the rest of a ramp runs 11 ms late.

**Cause.** No step may now come too soon, so lateness is passed on, and the full brake has no [slack](../slack.md) to
win it back. 0.3.0 sent the step too soon instead. The audit and the outside check add such stalls up too, and so excuse
that tick.

**Fix.** None yet. To try: slack in the brake, which changes P3's ramp and the log.

**Test.** `tests/known-bugs/suites/stalls-in-a-ramp-add-up.py`, which is expected to fail.
