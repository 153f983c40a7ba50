# One unanswered retest idled a server for two minutes

Area: blame. Status: fixed.

**Found by** a model testing servers and models. The robots stood for 121 s, and the server counted as well.

**Cause.** Every trial had the warm-up's patience.

**Fix.** Only a size's first trial has. During that too, a model that answers nothing for `timeout_s` leaves the pool.

**Test.** `Adapter.AModelThatHangsInATrialLeavesAndOnlyAFirstTrialIsWaitedFor`.

**Cost.** None.
