# A Fast DDS node that was paused past its lease was never heard again

Area: networks. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** After a 23 s pause, its holds were ignored.

**Cause.** Cyclone forgets the node, but the node remembers the bridge, and never lists its writers again.

**Fix.** The bridge watches the list of participants. When one that is not on Cyclone comes back, it brakes and
restarts DDS. A lease must run out between two returns, which spaces the restarts.

The first version closed the old readers at once. Other nodes' orders that were not latched were then lost until those
nodes were found again. The old readers now go on for 5 s beside the new.

**Test.** `RemoteBridgeTest.ANodeThatWasGivenUpForLostIsHeardAgain`,
`AnOrderThatIsNotLatchedIsHeardWhileDdsRestarts`.

**Cost.** The robot stands for about 6 s, even if that node has no orders for it, since the bridge cannot learn its
topics.
