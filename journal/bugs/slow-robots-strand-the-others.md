# Robots whose frames are slow for the model strand the others

Area: blame. Status: partly fixed.

**Found by** a model testing models.

**How it showed.** Two of four robots' frames began to take 600 ms. The other two drove 12 to 25% of their metres.

**Cause.** The relay and the server took those calls for the model's pace, and the relay then probes the server with the
same frames.

**Fix.** A robot's third late call in a row says nothing of a server that has since been in time for another
robot. The request says so, and the server leaves it out of its own pace. The server also leaves out a very late call that a later one overtook. While nobody can be served, a probe with a
late robot's frame is followed by one with a frame of a robot that has not been late, since the slow robots' cameras could win every probe. Servers of one slot get no such probe.

Making such a robot's probes wait gave 89% of
the metres. But a fleet then took 8 s, and not 2 s, to return in the outside check's `long-outages`, even with a wait
of 375 ms. Counting late probes toward the three let 17 useless servers cost a fleet 5.7% of its metres
(`useless-servers`, seed 10), so only those of a robot that no server can serve count.

The 8 s turned out to need no change at all. Before this one, that fleet came back slowly from its slow spell on 3 seeds of 8. With the further probe on
servers of one slot it did so on 2, one of which is the check's. With four slots to a server it did so on none. The spell's own probes
had used the retry budget up, which is now refilled when a spell ends. `Recovery.ALongSlowSpellLeavesNoDebtOfProbes` tests that.

**Test.** `RobotsWhoseFramesAre/SlowForTheModel.*`.

**What remains.** If five robots of six turn slow at once, the last stands for about 2 s: tests/known-bugs/suites/many-slow-robots-halt-the-last.py.
