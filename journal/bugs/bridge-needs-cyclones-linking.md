# The bridge did not start on a Cyclone that was linked as Ubuntu links it

Area: orders. Status: fixed.

**How it showed.** With `-Bsymbolic-functions`, `leash-robot` exited with "DDS cannot open a participant: Unsupported".

**Cause.** The bridge defined four of Cyclone's functions, and such a library calls its own regardless.

**Fix.** It [defines three of the C library's](../ros-orders-by-name.md#cyclones-insides) instead.

**Test.** `tests/real/ros/test_linking.py`.
