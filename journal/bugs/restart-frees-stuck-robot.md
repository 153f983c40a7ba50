# A restart freed a robot that was held with a frozen position

Area: orders. Status: partly fixed.

**Found by** a model testing the robot's library.

**How it showed.** A position was stuck 5 m from a held area, and the robot was held at the edge. Its program restarted, and it drove 5.1 m into the area.

**Cause.** The count of what it had driven was only in memory.

**Fix.** Narrowed. A robot that rests with a frozen position saves the place and its doubt beside its restraints, and the next boot begins with those.
It saves only while it has an area's order, and as it drives only from 1.5 m on, in steps of a quarter. A localiser that speaks once a second seems frozen in each second of driving, and each save costs syncs on the log's disk.
So a kill in the first 1.5 m still loses the count, as does a restart before the order.

**Cost.** A restart no longer frees [a sound robot that was blocked beside a held area](leaving-robot-is-held-for-good.md).

**Test.** `test_nor_does_a_kill_as_it_drives`, `test_a_restart_frees_no_robot_that_is_held_with_a_frozen_position`, `Whereabouts.AnInheritedFreezeStandsUntilThePositionHasMoved` and
`RestraintsTest.AFrozenPositionOutlastsARestartAndOneThatCannotBeReadIsAnywhere`. `tests/known-bugs/orders/kill-loses-frozen-positions-count.py` shows what is left.
