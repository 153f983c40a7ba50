# Without real-time priority, a busy host missed ticks

Area: library. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known.

**Showed.** Ten robots with no priority shared a core with 60 busy loops for 25 s, and left 17 gaps of up to 160 ms in
their ticks. A timer with priority saw no stall.

**Cause.** An ordinary thread waits its turn. The robot only warned at its start.

**Fix.** The robot does not start without the priority, unless its config has `require_real_time = false`. It asks on a
thread of its own before it takes its log folder, so a refusal leaves no boot and sends no command. The examples with
pretend hardware set that key. The lab's robots have no config and only warn.

The message first advised `LimitRTPRIO` for every refusal, which misled where the unit had that already. The kernel gives
EPERM for each cause, so the robot now reads the limit, its capability and its control group's budget. It finds a seccomp filter by asking for an
invalid priority, to which the kernel itself says EINVAL. The limit and a filter were tried for real. The budget was tried only with a mock of its file.

**Test.** `RealTimeTest.*` in `tests/library`, and `RefusedPriority.*` in `tests/host`.

**Cost.** A config of 0.3.0 that runs without the priority needs the key or the priority. The changelog says so.
