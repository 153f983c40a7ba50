# A stop by `ros2 topic pub --once` can be lost

**Found by** a model trying real ROS nodes: 2 of 50 were lost with `ROS_LOCALHOST_ONLY=1`. It could not be reproduced.

**What was tried.** A stand-in waited for a subscriber, said true and exited 0.1 s later, while eleven other rigs shared
its four cores. None of 120 stops was lost: 40 each on Fast DDS over loopback, Fast DDS with its default discovery, and
Cyclone. Nor was any of 160 holds, latched or not. ROS's own command was not tried.

**Cause, by the earlier traces.** The command found the bridge's reader, wrote and exited before the bridge knew of its
writer. If the bridge learns of the writer at all, its silent exit counts as a stop.

**Why it is not closed.** All that the bridge then sees is a node that came and went, as every `ros2` command does, so it
cannot stop for that. It now has two participants, either of which may learn of the writer in time. `--keep-alive 4`,
which every message and document gives, lets the command finish.
