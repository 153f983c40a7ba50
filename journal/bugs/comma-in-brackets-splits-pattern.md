# `--robots 'robot-[1,2]'` held neither robot

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** The command exited with 0 in silence, since a third name fitted.

**Cause.** The list was cut at every comma, and only an order that fitted nobody got a warning.

**Fix.** A comma inside brackets stays. Each pattern that fits no robot is named, and `--wait` exits with 4.

**Test.** `test_each_pattern_fits_a_robot_or_is_named`.
