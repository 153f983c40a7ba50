# A vehicle drove past the end of its base

Area: orders. Status: fixed.

The route ended a task only when one frame's position lay within the node's range. In every other case it trusted the model to stop.
Each row was seen with real processes, and a model that drives straight on at 0.8 m/s.

| trigger | what happened | the rule now |
| --- | --- | --- |
| A deviation of 2 mm, and the broker dead | The base ended at 2 m. The robot was still driving at 6.7 m. | The line between two poses traverses a node, unless the robot could not have driven it. |
| Nodes 2 cm apart | One node ended with each frame, so the route fell behind. It stayed at node 25 of 199 while the robot drove on. | One pose may traverse several nodes. |
| Any node that is missed, as in both rows above | Nothing ever stopped the robot. | `max_detour_m` bounds each step. |
| Frames with NaN for a position | The last position stood for 2 s, so the robot stopped 1 m past its base. | One such frame makes the position unknown. |
| `queue_task` during an order | The node's `pick` began 4.4 m from the node. | After another task, an action goes on only at its node. |

Reading also showed that the last edge's limit was lifted at once, while the task's end still waited for the control loop. The limit now stands until the robot does.

The default of 2 m is a judgement: it allows a turn about at a radius of 1 m. A detour that is refused costs a stop and names the key. With no bound, a
model decided how far a robot drove on floor that was never released.

Tests: `tests/vda5050/vehicle_test.cpp`, and `test_nothing_takes_a_robot_far_past_the_end_of_its_base`.
