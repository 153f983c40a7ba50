# A task that the radio delayed ends a later park

**Found by** a model testing the latest fixes.

**Showed.** A console's radio is out for about 4 s. It sends one task. Two seconds later a person parks the robot on
`leash/instruction`. The radio returns. It drove 2.6 to 3.2 m in 8 s on the older task: 3 of 3 runs (Cyclone 2, Fast DDS
1).

**Cause.** src/ros/bridge.cpp drops a task's `Origin`, and `ChoiceTopic::overrule` counts each replacement as the
latest.

**Fix.** None yet.

**Test.** `tests/known-bugs/ros/delayed-task-ends-later-park.py`, which is expected to fail.
