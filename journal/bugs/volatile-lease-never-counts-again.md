# A leased stop node that did not latch stayed missed after a pause

**Found by** a model testing the new rules of the ROS bridge.

**How it showed.** After a 2 s pause, the robot stood until the node spoke again, as in 0.3.0.

**Cause.** Cyclone takes a lapsed writer for alive only when data comes, and a volatile one has none to send again.

**Fix.** The bridge adds an empty copy of the publisher's first message to a packet from its node. Cyclone drops the
copy, and starts the lease afresh. As with a latched history, the lease must then last for 2 s. After a radio outage it
first waits 9 s, in which a true that was lost comes again. Reopening readers brings nothing, and after a restart of DDS
nobody would know the last word.

**Test.** `LeaseBridgeTest.SoDoesOneWhoseWordIsNotLatched`,
`DatingTest.ANodeIsSteadyOnceWhatAnOutageLostHasHadTimeToComeAgain`.

**Cost.** None.
