# A ROS robot's waits were called a local stop

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A missing stop node gave `local_stop`, and so did the wait after a roam (`roam-is-logged-as-local-stop`). A
real press meanwhile was nothing new, so it kept no clip.

**Cause.** One reason served all three.

**Fix.** The wait is `awaits_nodes`, and a missing node is `stop_source_lost`. A stop node's restraint no longer adds a local stop
of its own to the log.

**Test.** `test_only_a_pressed_stop_is_called_a_local_stop`.
