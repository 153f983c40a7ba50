# Ctrl-C hid an order, or was ignored

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** Ctrl-C during `--wait` left a limit in force, with nothing printed. Python's `Operator` went on, and lifted a
hold seconds later (python-operator-ignores-ctrl-c).

**Cause.** Only its timeout could end a call.

**Fix.** A call asks every 2 ms whether it is interrupted. It then sends nothing more, and replies as at its timeout.

**Test.** `test_a_command_that_is_broken_off_names_the_order_that_it_left` and `test_ctrl_c_ends_a_call_from_python`.
