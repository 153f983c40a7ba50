# One robot whose calls are slow is tried every second for ever, and takes the pool from the rest

**Found by** a model checking a fleet's record against the promises.

**Showed.** 12 robots at expiry 1,500 on two slots of a 100 ms model (ample; no batches). One gets an instruction on
which the model takes 2 s (a long generation), and then answers properly. The other 11 fell from 1.00 to 0.26-0.30 m/s
each (3 of 3), and stayed there for the 54 s tried. bot-0 got a trial every 1.1 s throughout. Status names only bot-0.
One slot of 50 ms with 1 s calls: 11.0 to 1.8 m/s in all. Eight slots of 350 ms with 9 s calls: to 0.8-8.7. The robot
holds one slot for each second that its call lasts, up to `timeout_s` (10), so a few such robots do this to a large
pool.

**Cause.** `relay/scheduler/trials.cpp`, `trial_costs`, looks only at bookings (`is_short`, `room`). Those count a slot
that an abandoned call still holds as lent and free, and trials are not booked, so the pool never looks short and the
gap stays at 1 s. Nor does `next_trial` wait for the robot's last trial to leave its slot. N9 admits that a slow call
holds its slot (5%). `one-bad-instruction-stalls-all` needs batches and a lost connection.

**Fix.** None yet. To try: One trial at a time for a robot, and a gap that grows with the slot time that its last one
took.

**Test.** `tests/known-bugs/fleet/slow-trials-eat-the-pool.py`, which is expected to fail.
