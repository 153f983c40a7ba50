# Two short slips end a VDA 5050 order

Area: orders. Status: open.

**Found by** a model testing the robot's library.

**How it showed.** A robot slipped through 0.8 m of commands, drove soundly for 1.2 m, and slipped again. Its order ended with `orderStuck`, for 2.7 m.

**Cause.** A place at which the position was stuck counts until the position has followed the commands for 2 m.

**Fix.** None. Without that rule, a stuck position that shifted let a robot drive metres into a held area, which is worse.

**Test.** `tests/known-bugs/suites/two-short-slips-fail-order.py`, which is expected to fail.
