# A wrong `cmd_vel_timeout_ms` let a plan drive past its expiry

Area: bases. Status: partly fixed.

**Found by** a model that checked the [stated limits](../stated-limits.md).

**How it showed.** A robot stated 40 ms, and drove a controller that had kept its default of 0.5 s. A freeze of the board then leaves the wheels on the last command for 460 ms past its deadline.

**Cause.** The bridge never asked, although the timeout is a ROS parameter.

**Fix.** Narrowed. Each second the bridge calls `get_parameters` of the node that `command_topic` is under. After an answer that disagrees, it sends no frames until one agrees.

- **Silence refuses nothing,** since a sound robot may remap the topic or use another middleware. So those robots are not checked, nor is one whose controller has just restarted, until it answers.
- **Services differ by middleware.** Cyclone's nodes put 16 bytes before a request and a reply. Fast DDS's name the request in inline QoS, which Cyclone does not hand over.
  So the bridge chooses the layout by the server's GUID, and knows its own reply by 13 copies of one value.
- **Not built:** asking every node of the subscriber's process, which would find a remapped controller. A second, idle controller there could stop a sound robot.

Both layouts were read from `rmw_cyclonedds` and `rmw_fastrtps`. No real ROS node has answered.

**Test.** `test_a_robot_drives_only_while_its_controller_has_the_stated_timeout`, on both middlewares. `tests/known-bugs/ros/remapped-controller-is-not-asked.py` shows what is left.
