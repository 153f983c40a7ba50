# Status did not give the id of another cluster's model order

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** A robot that had moved stood, and nothing named the order to lift.

**Cause.** Only holds and limits were reported, as words.

**Fix.** The robot names the orders that bind it. Status warns of each that no relay has, with the command that lifts
it.

**Test.** `test_status_names_an_order_that_a_robot_has_from_another_cluster`.
