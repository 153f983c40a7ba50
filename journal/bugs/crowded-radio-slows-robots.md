# Robots crawl on a shared radio that is over half full

Area: radio. Status: fixed.

**Found by** a model drawing links to test frames in parts. Robots whose frames, parity and heartbeats fill 60% or more of
a radio often make half their speed. Eight on 2 Mbit/s, with 5% loss and a round trip of 50 ms, can make a tenth.

**Cause.** Frames of different robots collide, and some come too late. The relay answers lateness by asking for more, since
it counts slots and knows nothing of which robots share a radio.

**Partly fixed.** With fair queues, the standby's echoes hid the queue. Robots sent every frame, twice what the radio could carry,
and never drove. Now the gaps between frames double while none arrives at any relay:
`Paths.RobotsDoNotFloodACrowdedRadioWithFairQueues`.

**Fixed** by [grants and booked air](../airtime.md). [Two other rules](../parts.md#pacing) had not helped. The same ends the jam of a full cell.

**Tests.** `Paths.RobotsKeepTheirPaceOnARadioThatTheyMostlyFill`, and `Airtime.*` in `tests/media`.
