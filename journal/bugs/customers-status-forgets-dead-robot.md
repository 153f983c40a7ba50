# Status forgot a customer's dead robot when its hub restarted

Area: status. Status: fixed.

**Found by** a model testing hubs from outside.

**How it showed.** A robot died in mid-task, its hub restarted, and the customer's status said well. So did the vendor's, without a watcher.

**Cause.** Only the memory of the robot's own hub knew of it.

**Fix.** Hubs already kept on disk the robots that had had a link, for roll calls. They now keep those for an hour, with each one's silence in steps of ten minutes, and report them. Roll calls still look back ten minutes.
Status takes the latest word on each robot, and a sign-off ends its boot. Standbys count, so a wiped hub loses nothing. These words are used only when all hubs have answered, since the robot may be at one that has not.
A restart can make a silence seem ten minutes shorter, so status says "or more", and may miss for some minutes a robot that signed off elsewhere in a later boot. A site's own relays still forget at a restart, as the manual says.

**Test.** `EstateOrders.AHubRemembersASilentRobotForAnHourThroughRestarts`, `Estate.ARobotThatOnlyAHubsDiskOrAStandbyRemembersIsMissed`, and `test_a_dead_robot_is_still_missed_after_its_hubs_restart_or_one_is_wiped`.
