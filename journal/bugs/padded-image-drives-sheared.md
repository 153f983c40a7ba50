# A ROS image with hidden padding drove the robot

Area: cameras. Status: fixed.

**Found by** a model testing with faulty sensors.

**How it showed.** A driver left its rows' padding out of `step`. The model saw noise, and the robot drove 1.5 m. A padded `nv12` plane moved the colours likewise.

**Cause.** Only too few bytes were refused.

**Fix.** The bridge refuses `data` that is not exactly `step` times the rows.

**Test.** `ImageFormat.PaddingMustBeCountedInTheStep`.
