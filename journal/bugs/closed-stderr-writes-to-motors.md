# With standard error closed, the console wrote to the motors

Area: library. Status: fixed.

**Found by** a model testing under stress.

**How it showed.** The controller got the console's lines between its commands.

**Cause.** Leash's copy of the port took descriptor 2.

**Fix.** Each program and each `Robot` first opens `/dev/null` on those of 0 to 2 that are closed. Ports are copied from 3 up. `descriptor_base` refuses a port that the program itself has opened as 2.

**Test.** `tests/real/programs/test_inheritance.py`, `test_nothing_takes_the_place_of_a_closed_standard_error`.

**Cost.** None.
