# A late camera took a robot too far into a held area

Area: orders. Status: fixed.

**Found by** a model testing orders.

**How it showed.** With frames 200 ms late, the robot rested 0.37 m inside, where 0.3 was promised.

**Cause.** Areas were judged only as frames came, whatever the frame's age.

**Fix.** A position has a date. The robot widens each area by what it has commanded since, and looks on every tick. It
now rests 0.11 m inside.

**Test.** `test_a_late_camera_takes_a_robot_no_deeper_into_a_held_area`.
