# One lost packet let the robot drive for 3 s through a pressed stop

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model checking the ROS bridge against its promises.

**How it showed.** A stop node on another computer, on Fast DDS, had a lease and spoke only at changes. Its true was
lost, and the robot kept its speed for up to 3.1 s.

**Cause.** A lease says that a node lives, and not that it has been heard. Fast DDS offers a lost message again after 3
s, and a best-effort publisher never does.

**Fix.** A lease counts only on the robot's computer. Other nodes must repeat their word. Cyclone, which took 0.2 s, was
at first excepted. But while the robot's own packets were lost it could not ask again, and drove on for 6.6 s.

**Test.** `RemoteBridgeTest.ALeaseFromAnotherComputerDoesNotCount`.

**Cost.** Such a node holds the robot until it repeats its word. The bridge says so.
