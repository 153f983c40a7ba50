# A limit that was sent while the bridge restarted was lost

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A node lowered its limit from 0.45 to 0.1 m/s, once. After the restart the robot drove at 0.45.

**Cause.** A start raised no doubt.

**Fix.** The bridge compares each heartbeat's number with the last that it saved, and stops if one is missing. [The design](../ros-counts.md) has the rule.

**Test.** `LossTest.AMessageThatWasSentDuringARestartIsMissed`, and `test_a_quiet_publishers_count_shows_whether_a_limit_was_missed` in tests/real/ros.
