# A Fast DDS node that was paused past its lease was never heard again

**Found by** a model testing the ROS bridge.

**How it showed.** After a 23 s pause, its holds were ignored.

**Cause.** Cyclone forgets the node, but the node remembers the bridge, and never lists its writers again.

**Fix.** The bridge watches the list of participants. When one that is not on Cyclone comes back, it brakes and
restarts DDS. A lease must run out between two returns, which spaces the restarts.

**Test.** `RemoteBridgeTest.ANodeThatWasGivenUpForLostIsHeardAgain`.

**Cost.** The robot stands for about 5 s, even if that node has no orders for it, since the bridge cannot learn its
topics.
