# The ends of a long route were lost when it was dropped

Area: orders. Status: fixed.

**Found by** a model testing the ROS bridge.

**How it showed.** A subscriber that was busy for 0.3 s heard 512 of 2,000 ends. After an address change, others
heard `accepted` after a task's end.

**Cause.** The writer kept only 256 statuses to send again, and a new writer repeated them all.

**Fix.** It keeps 20,000 for its subscribers, and 256 for late ones. A new writer says only each task's last status,
marked `again`: leaving out those that some subscriber had acknowledged would lose them for one that was cut off.

The subscriber needs room too. On two overloaded cores, a Fast DDS queue of 256 lost ends in 18 runs of 24, and one of
20,000 in none of 144.

**Test.** `DispatchBridgeTest.ASlowSubscriberHearsEveryEndOfALongRoute`.

**Cost.** An exit waits up to 5 s, not 0.5, for a subscriber that does not answer.
