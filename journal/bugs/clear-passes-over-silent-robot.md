# `clear` took a silent or old robot for a sound one, and could take three timeouts

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** The command exited with 0, or said that no base had a fault, while a fault stood.

**Cause.** A first round chose the robots that had told of a fault, and two more rounds gave and lifted the order.

**Fix.** There is one round. Each robot's first fresh word says whether it has a fault. Robots with no such word, and
older ones that may have a fault, are named.

**Test.** `test_a_clear_names_a_silent_robot_and_ends_with_its_command`.

**Cost.** While a relay or a chosen robot is silent, `clear` waits for its timeout and exits with 4.
