# A report charged a relay's death with other stands

Area: lab. Status: fixed.

**Found by** a model testing the pages.

**Showed.** A failover that stopped nobody was charged with a hold's 20 s, or with the 85 s of robots that an earlier
fault had killed. The page never showed the hold, and gave the earlier fault a false end.

**Cause.** Reports knew no orders, and a spell took every stand that touched it.

**Fix.** Orders are marked, and the time that a robot's own log has under a hold is no lapse. A stand that begins and
ends with one fault counts only for that one's spell. A first attempt fitted stands to orders by their times. Another
model showed that an order which reached nobody then hid the death of all relays, and that two holds in a row fitted
nothing.

**Test.** `FaultCosts.NeitherAHoldNorADeadRobotIsChargedToALaterSpell`, `AnOrderThatNeverArrivedExcusesNoStand`, and
`test_a_report_marks_orders_and_gives_a_lasting_fault_its_own_end` in a browser.
