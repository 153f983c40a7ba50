# A radio with a queue for each flow can hide a stop node's wait

Area: orders. Status: fixed.

**Found by** a model testing the fix of [wrong clocks](wrong-clock-hides-stop-nodes-queue.md), with a proxy.

**How it showed.** A stop node's words waited 2 s, while its answers to pings did not. The robot drove 0.85 m after a true.

**Cause.** The answers go to another port, and a word is taken to have left after the ping that was last answered.

**What was tried.** The bytes are those of a sound radio and a clock that is being set back.
Two earlier versions let such stamps age a word by a little, and even that halted robots on sound radios for as long as
the clock was behind. Believing stamps outright would stop a robot for good whose stop node's clock is a second behind.

**Fix.** Another computer's false permits nothing: see [ros-orders-by-name](../ros-orders-by-name.md).

**Test.** `tests/real/ros/test_stop_nodes.py`.

**Cost.** None.
