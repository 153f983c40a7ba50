# A hub that came back hid a dead robot, or reported one that had signed off

Area: status. Status: fixed, but for a false alarm after further restarts.

**Found by** a model testing hubs from outside.

**How it showed.** A robot signed off, and its hub was stopped. The robot booted again, drove, and was killed. Once the hub was back, status said WELL, with "1 signed_off". The other way round, a robot that had signed off was a FAULT.

**Cause.** A hub dates what its file says from its own start, so its word on an earlier boot seemed the latest.

**Fix.** A sign-off from a file does not count while another boot is not known to have ended. A hub also names up to four boots that it has seen followed by another, and no file brings those back.
Always preferring a hub that has not restarted was simpler, but would hide a death that only a file knows of.

**What is left.** Those earlier boots are not saved. If the other hubs restart too, status cannot order the two boots, and calls the robot silent.

A customer's status also warned of "an order which no relay here has" just after a lift, since a hub's account is older than its orders. Lifted orders are now left out of the account.

**Test.** tests/real/hubs/test_status.py, and `WhatAHubsFileSaysOfAnEarlierBootHidesNoDeathAndRaisesNoAlarm` in tests/ops/customers_test.cpp.
