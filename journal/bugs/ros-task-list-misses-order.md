# `leash/task_list` and `leash/answer` left out a fleet manager's tasks

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** After 1.4 m of an order, the list was empty and no answer had come.

**Cause.** The bridge told only of its own tasks, and published the list only after a status.

**Fix.** It hears of every change of the tasks, and takes an answer's id from the task's name.

**Test.** `tests/real/vda5050/test_ros_vehicle.py`.
