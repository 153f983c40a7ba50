# A quick, wrong server took all of a new robot's trials

Area: blame. Status: fixed.

**Found by** a model testing the relay.

**Showed.** Beside a quick version that planned over the limits, a new robot with no pin drove 0.1 m in 45 s. Status
called that server well.

**Cause.** A robot that has never driven casts no blame, and its trials always went to its best tier.

**Fix.** Trials take the tiers in turn. A robot with no pin leaves a version that fails it three times, as a pinned one
does. Its wrong answers count against their servers once another server has answered it. See [the rules of
blame](../blame.md).

**Test.** `BadCanary.ThatIsQuickAndWrongDoesNotTakeAllOfANewRobotsTrials`.

**Cost.** None measured.
