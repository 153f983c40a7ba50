# Robots whose frames are slow for the model strand the others

Area: blame. Status: open.

**Found by** a model testing models.

**How it showed.** Two of four robots' frames began to take 600 ms. The other two drove 12 to 25% of their metres.

**Cause.** The relay and the server took those calls for the model's pace, and the relay then probes the server with the
same frames.

**Fix.** In part. A robot's third late call in a row says nothing of a server that has since been in time for another
robot. The request says so, and the server leaves it out of its own pace. The others still stand if the model cannot
cancel its calls, and lose time if most robots turn slow at once. Making such a robot's probes wait mended both (89% of
the metres). But a fleet then took 8 s, and not 2 s, to return in the outside check's `long-outages`, even with a wait
of 375 ms. Counting late probes toward the three let 17 useless servers cost a fleet 5.7% of its metres
(`useless-servers`, seed 10).

**Test.** `RobotsWhoseFramesAre/SlowForTheModel.*`. tests/known-bugs/models/slow-robots-strand-the-others.py shows what
is left.
