# Two watchers kept a dead fleet driving

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** Each listed the other. 20 s after every node died, the robot still drove on the page.

**Cause.** A relay's state had no age, so it went round for ever.

**Fix.** Each watcher adds the time for which it held a state. One that is over 6 s old is dropped.

**Test.** `Poller.AStateThatWatchersPassRoundGrowsOld`.
