# A restart freed a robot on a keeper from an area's hold

Area: orders. Status: fixed.

**Found by** a model testing orders, and one testing the ROS bridge.

**How it showed.** After a restart of `leash robot`, the robot drove 1 m further into the area.

**Cause.** The pose that is reckoned from zero in each boot passed for a position.

**Fix.** The bridge never takes that pose for one, and refuses a config that says so. A program that passes it on leaves
`pose_on_map` false. [The design](../positions.md) has the costs.

**Test.** `SettingsTest.OnlyOdometryThatIsSaidToBeOnTheMapIsAPosition`.
