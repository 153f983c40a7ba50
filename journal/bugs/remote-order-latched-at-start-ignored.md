# What a node on another computer latched at its start was ignored

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** a model testing the dating of ROS orders.

**How it showed.** With no fault and true clocks, a restarted node lifted no hold, and its instruction replaced none.

**Cause.** [Round trips](clock-ahead-hides-outage.md) date only what is written after discovery.

**Fix.** A word whose stamp, and whose publisher's, are under 5 s before the node was found is dated by that stamp.
**That leaves a gap which cannot be closed with it.** A node that starts in an outage, with a clock that is ahead by
about the outage's length, sends the same bytes as one that has just started. Refusing both left robots on old
instructions in plain use, which is worse.

The gap is now narrower. If the bridge has timed another node at the same address, that lead is taken off the stamp: a
console that started again in an outage drove a held robot 2.5 m, and now none. What is left is a computer that has not
been timed since DDS started, or whose clock has stepped forward since. Waiting for a fresh stamp cannot mend that. In a
capture of 25 s, every stamp of a Fast DDS node was that of its start, and a Cyclone node gave a new one only each 8 s.

**Test.** `DatingTest.WhatANodeLatchesAsItStartsIsAsOldAsItsStamp`, `DatingTest.AComputerThatWasHeardHidesNoOutageInWhichANodeStarts`.
`tests/real/ros/test_other_computers.py` has the gap that this left.

**Cost.** If a timed clock was ahead and has been set back, such a word seems older by as much, until it is timed again.
