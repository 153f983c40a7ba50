# `repeat --wait` passed a misspelt name

Area: orders. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** It exited with 0 for a hold that fitted no robot.

**Cause.** Names were checked for no copy.

**Fix.** They are checked whenever every site was asked.

**Test.** `test_a_repeat_names_a_pattern_that_fits_no_robot`.
