# With plans shorter than the expiry, a robot stopped after every plan

Area: pacing. Status: fixed.

**Found by** a model checking a fleet's record against the promises.

**Showed.** With 0.8 s plans at expiry 1,500, a robot made 0.26 m/s beside 16 idle slots. At expiry 800 it made 1.00.

**Cause.** A lease ends with its steps, but the relay took each to last until the expiry.

**Fix.** The relay ends each lease with its plan's steps, and forecasts by the longer of that version's last two plans
for the robot. A length that would leave the robot no server is ignored, since only a call can correct it.

**Test.** `Leases.JoinThoughPlansAreShorterThanTheExpiry`.

**Cost.** Such plans take more calls.
