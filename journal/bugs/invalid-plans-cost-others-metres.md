# A robot whose plans were all invalid cost the others metres

Area: blame. Status: fixed.

**Found by** the search: `leash sim --replay 24 --property late-robots --out DIR`.

**Showed.** Beside one robot whose limits the model exceeds, five robots on four slots drove 90.5% as far. The limit is 95%.

**Cause.** The retry budget had replaced each robot's back-off, so one hopeless robot could spend all of it. On so few
slots, a trial also holds up another robot's frame, which then stops it.

**Fix.** While no slot is spare, such a robot waits a second between trials for each failure in a row, up to 10 s. Its
slot time fell from 4.4 s to 0.7 s in 30 s. Robots that have driven, or that fail in other ways, are tried as before.

**Test.** That seed, in `tools/checks/search`.

**Cost.** On a full pool, such a robot may take 10 s to find that the model has been mended.
