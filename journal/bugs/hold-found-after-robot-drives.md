# After a start, the robot drove before it had found the node that held it

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A node on Cyclone's own settings latched a hold while the bridge was down. The bridge found it 7.6 s after the start, when the robot had driven 0.7 m.

**Cause.** The bridge waited for 5 s, and such a node announces itself every 8 s.

**Fix.** The wait is 10 s. The dating of stamps had the same 5 s, and now shares the constant.

**Test.** `RulesTest.TheRobotWaitsForOrdersAfterAStartAPauseOrNewReaders`.

**Cost.** 5 s more after each start, restart of DDS or pause of over a second.
