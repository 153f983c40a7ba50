# A release that the radio delayed lifted a later stop

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** A release was sent into a dead link, and a person then stopped the robot. When the link returned,
the robot drove 3.6 m.

**Cause.** A release's age was ignored.

**Fix.** It is refused unless it was sent after the stop, the fault or the loss began. A best-effort reader, which
gets nothing twice, shows that a release is fresh where its sender's clock is far out.

**Test.** `RulesTest.AReleaseLiftsNothingThatBeganAfterItWasSent`.

**Cost.** A console whose clock is up to 5 s behind must wait that long after the stop.
