# The bridge could not start if `CYCLONEDDS_URI` chose an interface

Area: networks. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** It exited with "DDS cannot open domain 0".

**Cause.** Cyclone adds the user's interfaces to the bridge's, and refuses one that is chosen twice.

**Fix.** If the user chooses any, the bridge adds only loopback, and only if that is missing.

**Test.** `test_cyclones_own_file_may_choose_an_interface` in `tests/real/ros/test_linking.py`.

**Cost.** None.
