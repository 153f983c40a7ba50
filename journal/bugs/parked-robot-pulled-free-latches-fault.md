# A blocked robot that was parked and pulled free latched a fault

Area: bases. Status: fixed for the first pull.

**Found by** a model testing the fix for [a late, backward base](late-backward-base-never-latches.md).

**Showed.** A pull of 0.4 m, a second after the park, latched `base_overran`.

**Cause.** Odometry cannot tell a pull from a late base's run, and the check was not told of the park.

**Fix.** A parked or locally stopped robot's run is not measured. A late base that is parked after each try is still blamed once it has been blocked at two places.

**Left.** So a second pull, within 3 s of a second blocked start, still latches: `bases/stopped-robot-moved-twice-latches-fault`. A late base whose program parks it at each halt gives the
same calls and readings. To excuse the pull would let that base lunge at every task. A model that did not write this checked it by reading. It holds for a pull
that a late base could have made, which need not be every pull.

**Test.** `FollowingCheck.ABlockedRobotMayBePulledFreeOnceItIsParked`, and `test_a_blocked_robot_may_be_pulled_free` in `tests/real/stops`.
