# A robot whose calls only sometimes hold their slots takes much of a small pool

**Found by** a model testing the new rules of blame.

**Showed.** Five robots share six slots of a 200 ms model, which takes 3 s on three in ten of one robot's frames. The
other four fall from 0.99 m/s to between 0.71 and 0.87. On 0.3.0 they fell to 0.58.

**Cause.** One good answer clears the robot's failures, and its turn is booked at the tier's usual time.

**Fix.** None yet. To try: book each turn by its robot's own slot time.

**Test.** `tests/known-bugs/relay/sometimes-slow-robot-takes-the-pool.py`, which is expected to fail.
