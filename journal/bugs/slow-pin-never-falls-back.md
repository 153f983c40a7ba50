# A canary that was late, or hung, stranded its robots beside an idle fallback

Area: blame. Status: fixed.

**Found by** a model testing the relay.

**Showed.** A robot pinned to a 470 ms canary drove 0.2 m in 40 s. One on whose frames the canary hung drove none. The
fallback had no calls.

**Cause.** Lateness never counted against a pin, and any chance at all of a plan kept the robot on it.

**Fix.** Eight late calls in a row count against the version. A robot that would crawl on its pin uses its fallback,
unless it would crawl there too. It goes on sending copies of frames to the pin.

**Test.** `BadCanary.OnWhichRobotsWouldCrawlIsLeft` and `Blame.ARobotLeavesAPinThatHangsOnItsFramesAlone`.

**Cost.** Such a robot makes up to one call a second of the canary.
