# `base_timeout_ms = 0` was taken for a base that is sent no deadlines

Area: bases. Status: fixed.

**Found by** a model working a shift as a new user.

**Showed.** A `descriptor_base` whose format had no deadlines started with 0, so its leases were not shortened.

**Cause.** Only the ROS bridge made that check.

**Fix.** Both now share it. A C++ base is always handed both deadlines, so there 0 stays its builder's claim, as
documented.

**Test.** `Python.BadInputRaisesAnErrorThatSaysWhatToMend`.

**Cost.** Such a config must state the real timeout.
