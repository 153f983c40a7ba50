# With goal images, a line of 8 Mbit/s was said to carry about none

Area: status. Status: fixed.

**Found by** a model stressing the system.

**How it showed.** With frames of 6 kB and goal images of 51 kB, status said that the line carried "about 0 Mbit/s".

**Cause.** The line was booked by the bytes that cross the radio. The relay adds the goal image to each request.

**Fix.** A request's cost on the line includes its goal image.

**Test.** `Cluster.GoalImagesCountInTheRateOfALine`.

**Cost.** That test's eight robots, on a full line, drive 93 m in 40 s, and drove 132 m. They are now rationed as robots with frames of that
size are. The rate that is learnt is cautious either way: about 4 Mbit/s of the 8.

**Gain and cost.** On a line of 65 Mbit/s, over four seeds, 40 robots with plain frames now drive
187 m beside 40 with goals, where they drove 70: see `Sites.GoalImagesCountOnAThinLine`. A fleet of
80 that all have goals drives 340 m, where it drove 423. That cost was not traced.
