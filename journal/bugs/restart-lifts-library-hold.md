# A restart lifted a hold in C++ and Python

Area: orders. Status: fixed.

**How it showed.** Of 100 held robots, one was restarted and given its task again. It drove while 99 stood.

**Cause.** Only the ROS bridge saved its hold.

**Fix.** `Restraints` saves the hold for every interface, and the robot halts while a stricter restraint cannot be saved.

**Test.** `tests/real/restraints/test_saved.py`.
