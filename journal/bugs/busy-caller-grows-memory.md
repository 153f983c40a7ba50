# A setter that was called with no pause used up memory

Area: library. Status: fixed.

**Found by** a model testing under stress.

**How it showed.** 3 s of `set_radio` grew a program by 94 MB, and its robot stood for 12 s.

**Cause.** Each call posted its own work to the control loop.

**Fix.** `set_radio`, `set_model` and the calls for tasks keep only their newest work waiting. A mark is counted against its rate before it is posted. The end of each task is still told, and so is kept until then.

**Test.** `tests/real/programs/test_inheritance.py`, `test_a_setter_that_is_called_with_no_pause_piles_nothing_up`.

**Cost.** None.
