# A standing robot with silent odometry read as driving, with no error

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** `driving` was true beside a velocity of zero.

**Cause.** Not known to be at rest is reported as driving, and nothing said why.

**Fix.** `driving` stays true, which is the safe side, and `base_not_at_rest` says why after 2 s. A report of rest lapses after a
second.

**Test.** `VehicleTest.ABaseThatIsToldToStandButReportsNoRestIsAnError`.
