# With a quick waypoint model and a long expiry, a robot weaved for ever

Area: models. Status: fixed.

**Found by** a model testing the clients and connectors. At 20 ms and expiry 2,000 its heading swung through 41 degrees,
11 cm off a straight line.

**Cause.** No turn in a plan's first 0.39 s was counted as made. A quick model's robot does make it, and the rest of a
long plan made it again.

**Fix.** The relay leaves out only what will have passed when the plan starts, and 0.1 s for the wheels, up to 0.38 s.
For a rescued answer, whose age it does not know, it leaves out the most.

**Test.** The loops of `tests/relay/waypoints_test.cpp` now include plans as far apart as leases allow. The bounds are
unchanged.
