# A queued task was told to continue the last task's plan

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** After "left" ended and the queued "right" took over, a policy that keeps its
committed steps turned left for 1.9 s more.

**Cause.** Only `set_instruction` forgot the committed plan. A late plan of the earlier task could
also become the committed one.

**Fix.** Every new instruction forgets it, and the robot commits only to plans of its present
instruction.

**Test.** `test_a_queued_task_continues_no_plan_of_the_last_one`.

**Cost.** A sampling policy chooses afresh at each node of a route.
