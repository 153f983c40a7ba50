# A radio that could not send passed for well

Area: radio. Status: fixed.

**Found by** a model testing two radios on real processes. With all that the second sent dropped, `leash status` said `WELL` for the whole 30 s.
A roam on the first would then have stopped the robot.

**Cause.** Only the robot judged its radios, and by what they heard. The relay goes on sending by each.

**Fix.** The relay adds each interface that it has not heard for 5 s while it heard another. No packet changes.

**Test.** `test_status_names_a_radio_that_hears_but_cannot_send`.
