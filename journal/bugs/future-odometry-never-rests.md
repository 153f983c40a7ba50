# In Python, odometry that was stamped ahead never showed rest

Area: bases. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** With a controller's clock 2 ms ahead, the robot never commanded anything.

**Cause.** Python's base took such a reading for motion, though the documents and the following check count it as now.

**Fix.** It counts as now there too.

**Test.** `Descriptor.OdometryThatIsStampedAheadShowsRestAsOfNow`.

**Cost.** None.
