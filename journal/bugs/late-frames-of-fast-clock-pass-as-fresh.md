# Late frames of a camera whose clock was ahead passed as fresh

Area: cameras. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A camera's stamps were 200 ms ahead. Its prompt frames were refused, and those that came 210 ms late drove for 600 ms from their exposure.

**Cause.** A lead of over 50 ms cost one frame, and was forgotten.

**Fix.** Every lead is taken off the stamps of the next 5 s. A second lead of over 50 ms in that time refuses the topic until a clock is set or the publisher changes, since a lasting delay looks just like a mended clock. A stamp that the next one falls behind was wild, and costs only its own message.

**Test.** `StampClockTest.NoDelayHidesAGreatLeadUntilAClockIsSetOrItsNodeRestarts`, and `AGreatLeadThatWasSeenOnceIsTakenOffALateStamp`.

**Cost.** A node whose clock is slewed back from such a lead, or stepped by less than a frame's period, must be restarted.
