# A node that alternated two releases undid a later stop

Area: orders. Status: fixed.

**Found by** a model reading the rules of the ROS bridge.

**How it showed.** Out of reach, a node said "fault" and "stop" by turns. When the radio returned, a person's later stop
was released: 2.7 m.

**Cause.** A release was dated by the last other word, as an order is. But a publisher gives each release only once, so
an earlier lost message may have been the one.

**Fix.** It is as old as the first message that was lost since its publisher's last empty one.

**Test.** `RulesTest.NeitherOfTwoAlternatingReleasesOutdatesWhatFollowedALostOne`.

**Cost.** A node that has lost a message must send an empty one before its next release, as one with a button does.
