# A `clear` freed a faulty robot long after its command had ended

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** After Ctrl-C, or after a timeout while the robot was paused, a robot with a runaway base drove 12 s
later.

**Cause.** A clear was an order in the book, which is built to deliver everything, however late.

**Fix.** A clear is never stored. The command echoes the time of the robot's last heartbeat, and a relay passes that on
at once. The robot takes it only within 1 s of that heartbeat. An echo by the relay alone would not do, since the
operator's own line may be the one that queues. The history and the robot's log still record the clear.

**Test.** `test_a_clear_names_a_silent_robot_and_ends_with_its_command`,
`Obeying.AClearanceMustBeFreshAndForThisFaultAndThisPlace`.

**Cost.** Robots, relays and commands of 0.5.0 take no part in a clear. A round trip of over 1 s from the robot to the
operator clears nothing.
