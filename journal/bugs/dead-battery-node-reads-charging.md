# The battery's state never lapsed, and was all or nothing

Area: orders. Status: fixed.

**Found by** a model that tried faults from other projects' reports.

**How it showed.** A robot drove 32 m as charging at 90%. A charge of 101% read as 0 (`full-battery-reads-empty`), and an unknown
one as not charging (`unknown-charge-hides-charging`).

**Cause.** One undated pair held both facts.

**Fix.** A reading lasts a minute, `charging` stands without a charge, and up to 110% counts as full.

**Test.** `VehicleTest.ABatterysReadingLapses`, `test_the_manager_is_told_what_keeps_the_robot_still`.
