# After a relay's outage, driving robots were called unheard

Area: status. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A relay that came back as the standby said that 3 of 3 robots were unheard, for an hour, to anyone
who could not see the other relay.

**Cause.** Only a robot that attached again left its list of the missing.

**Fix.** So does one that it hears as a standby. A server that drained while a relay was cut off is still missed by that
relay, which cannot know, unless another relay [heard its farewell](farewell-unheard.md).

**Test.** `Sampler.MissesNoRobotThatItHearsAgainAsAStandby`.

**Cost.** None.
