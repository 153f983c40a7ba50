# A stopped robot set off when its base's driver woke

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** A reader paused for 3 s, and then kept to a stale 0.3 m/s for a whole timeout. The robot moved 6 cm under a
local stop.

**Cause.** Nothing was ever written behind a queued command, not even a zero.

**Fix.** `descriptor_base` queues one zero behind it, once the brake has reached zero or the wheels should have stopped
by themselves. A flush could have cut a command in mid-number.

**Test.** `Descriptor.OneZeroIsQueuedBehindACommandThatWouldSetTheWheelsOff`.
