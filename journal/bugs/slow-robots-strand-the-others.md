# Robots whose frames were slow for the model stranded the others

Area: blame. Status: fixed.

**Found by** a model testing models.

**How it showed.** Two of four robots' frames began to take 600 ms. The other two drove 12 to 25% of their metres.

**Cause.** The relay and the server took those calls for the model's pace, and the relay then probed the server with the
same frames.

**Fix.** A robot's third late call in a row says nothing of a server that has since been in time for another robot. The
request says so, and the server leaves it out of its own pace. With the relay's part alone, the other robots had plans
for 84% of the time. They now have over 95%.

Counting late probes too was tried: 17 useless servers then cost a fleet 5.7% of its metres (`useless-servers`, seed 10).

**Test.** `RobotsWhoseFramesAre/SlowForTheModel.*`.

**What is left.** The first two late calls of each robot still count. When three robots of four turn slow at once, the
fourth has plans for 69% of the next 10 s, where it had 23%.
