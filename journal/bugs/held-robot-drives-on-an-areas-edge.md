# A held robot drove along an area's edge

Area: orders. Status: fixed.

**Found by** a model that had not written the orders. A real robot's position jittered by 2 cm across the edge of a hold.

**Cause.** Each frame decided afresh whether the order bound the robot. A few frames outside were enough for a plan.

**Fix.** An order keeps a robot until that is 0.2 m outside. A delay was the other choice, but an estimate that wanders slowly outlasts any delay.

**Test.** `test_a_robot_whose_position_jitters_on_an_areas_edge_stays_held`.

**Cost.** A slow zone lasts 0.2 m longer.
