# What a node on another computer latched at its start was ignored

**Found by** a model testing the dating of ROS orders.

**How it showed.** With no fault and true clocks, a restarted node lifted no hold, and its instruction replaced none.

**Cause.** [Round trips](clock-ahead-hides-outage.md) date only what is written after discovery.

**Fix.** A word whose stamp, and whose publisher's, are under 5 s before the node was found is dated by that stamp.
**That leaves a gap which cannot be closed with it.** A node that starts in an outage, with a clock that is ahead by
about the outage's length, sends the same bytes as one that has just started. Refusing both left robots on old
instructions in plain use, which is worse.

**Test.** `DatingTest.WhatANodeLatchesAsItStartsIsAsOldAsItsStamp`.
`tests/known-bugs/ros/node-born-in-outage-lifts-later-hold.py` shows the gap.

**Cost.** None.
