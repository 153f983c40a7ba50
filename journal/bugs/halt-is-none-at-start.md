# Just after a start, `halt()` hid a saved fault

Area: orders. Status: fixed.

**Found by** a model testing the bases.

**How it showed.** A robot with `base_overran` and a task gave `None` and `PARKED`.

**Cause.** Both calls read copies that only the ticks refresh.

**Fix.** Where the copy names no halt, the call looks at the restraints, the local stop and the tasks.

**Test.** `test_both_are_right_before_the_first_tick`.
