# Frames that come close together make the camera seem fast

Area: cameras. Status: fixed.

**Found by** a model testing the wire: two pictures stamped 3 µs apart cost a robot a quarter of its share until it
restarted. A model trying public bug reports found that a camera whose frames come in pairs lost 40% of its metres.

**Cause.** The robot took any short gap as its camera's new period, and let that grow by an eighth a frame, which
rounds to nothing under 8 µs. The relay then planned for frames that never came.

**Fix.** The usual gap is the third longest of the last twelve. A frame that follows another within a quarter of that is
its twin: it does not count toward the period, and is not sent after the first.

**Test.** `CameraPeriodTest.*`, `RobotTest.SendsOneFrameOfEachPairAndGivesThePairsPeriod`.

**Cost.** A camera that becomes over twice as fast is believed after ten frames, and not after one.
