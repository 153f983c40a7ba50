# Another program's baud rate halted the robot for good

Area: bases. Status: fixed.

**Found by** a model that tried faults from other projects' reports.

**How it showed.** The robot still stood 22 s after that program had gone.

**Cause.** The port's modes were set once.

**Fix.** They are compared each second, and set back. `TIOCEXCL` would not keep root out, and opening the port again resets some
controllers.

**Test.** `test_a_baud_rate_that_another_program_left_is_set_back`.
