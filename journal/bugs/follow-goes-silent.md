# `log follow` went silent when the folder started again from 1

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** It printed nothing of a new drive, and kept running.

**Cause.** With its segment gone, it took only names that sorted after it.

**Fix.** It goes on with whatever it has not listed before. It waits for a folder that was taken away, and its first
ten seconds reach back over a seal.

**Test.** `Afternoon.FollowGoesOnWhenTheFolderStartsAgainAndLooksBackOverASeal`.

**Cost.** Nothing measurable.
