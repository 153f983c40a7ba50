# An order or lift that every relay refused looked in effect

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** The command exited with 5 and printed an id, which means that the change spreads. It was in force nowhere.
refused-lift-looks-in-effect is its twin.

**Cause.** A refusal was reported as a lack of durability.

**Fix.** The command notes which relays were sent the change and did not refuse it. With none, it prints no id, and says that
nothing was changed.

**Test.** `test_a_lift_that_every_relay_refuses_has_no_id`.
