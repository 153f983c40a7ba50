# A reason that was not UTF-8 made `restraints()` raise on every Python robot

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** `UnicodeDecodeError` ended the program.

**Cause.** The binding decoded strictly.

**Fix.** It puts a mark in place of such a byte, as it does for answers.

**Test.** `test_each_pattern_fits_a_robot_or_is_named`.
