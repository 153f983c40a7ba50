# `--area` given twice made one crossed polygon

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** Two of three robots inside the rectangles drove on, after status 0.

**Cause.** The flags' numbers were joined, and any corners passed.

**Fix.** A second `--area` is refused, and so are edges that cross.

**Test.** `test_bad_input_changes_nothing`.
