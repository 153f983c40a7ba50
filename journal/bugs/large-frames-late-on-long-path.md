# Large frames came too late on a long path with a short queue

Area: networks. Status: fixed.

**Found by** a model drawing links to test frames in parts. With 250 kB frames, 100 Mbit/s, 50 ms and a queue of 20
packets, the robot never drove. With 5% loss on a long path, large frames were late whatever the queue.

**Cause.** Each window left at once, so only a queue's worth crossed in a round trip. Parts had no parity, so each loss
cost another.

**Fix.** After an overflow, parts are [paced](../parts.md#pacing). Those of frames and requests carry parity.

**Test.** `Paths.LargeFramesCrossALongPathWithAShortQueueInTime`, `Paths.SoDoLargeRequests`,
`Paths.LostPartsCostNoRoundTripsOnALongPath`.

**Cost.** Parity, and what paced parts lose, take room on the link. A few crowded radios that just coped now do
[worse](crowded-radio-slows-robots.md).
