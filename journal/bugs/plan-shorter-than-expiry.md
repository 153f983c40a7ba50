# With plans shorter than the expiry, a robot stops after every plan, beside idle slots

**Found by** a model checking a fleet's record against the promises.

**Showed.** No fault. One robot, 16 idle slots, `expire_after_ms = 1500`, a 350 ms model whose plans have 8 steps of 100
ms. 0.26 m/s and 13 full stops in 10 s (3 of 3), with status WELL. In a fleet of nine on 64 slots: 10 steps gave 0.59
m/s at expiry 1,500 and 0.28 at 2,000; 6 steps gave 0.06. Each had 1.00 when its expiry equalled its plan's length.

**Cause.** The robot ends a lease at `min(expiry, steps_end)` (`guard/schedule.cpp`, `make_schedule`). The relay knows
only the expiry: `RobotTiming::window`, `RobotLink::send_plan` and `read_lease` (the heartbeat gives only
`leased_capture_us`, and `Pilot::leased_capture` goes on giving it after the steps have ended). So it asks for the next
frame as if the plan drove until the expiry. The lab's fake model always plans 2 s.

**Fix.** None yet. To try: Cap each tier's and each held lease's window by the length of its plans.

**Test.** `tests/known-bugs/fleet/plan-shorter-than-expiry.py`, which is expected to fail.
