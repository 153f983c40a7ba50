# The example robots left their task unfinished

Area: library. Status: fixed.

**Found by** a model following the deploy guide.

**How it showed.** After `arrived`, `leash status` warned of a robot that had signed off with a task, and exited with 4.

**Cause.** The examples never ended their task.

**Fix.** They call `finish_task` as they arrive.

**Test.** `tests/real/example/test_sandbox.py`.
