# A saved budget for clips was taken as it stood

Area: logs. Status: fixed.

**Found by** `tools/checks/fuzz`, in 8 of 64 runs. Its seed does not fix its inputs, since the fuzzer also learns from addresses, which change with each run.

**How it showed.** On a board with no clock, saved savings could exceed what `clips_gb_a_day` allows, until the robot's time first moved on. A saved debt near 2^63 bytes overflowed when it was saved again.

**Cause.** `ClipBudget` bounded its savings only when it credited time, and it credits none for a clock that was never set.

**Fix.** It bounds what it reads.

**Test.** `Clips.ALoweredBudgetCutsTheSavingsOfABoardWithNoClock`, and the fuzzer's target `clip-budget`.
