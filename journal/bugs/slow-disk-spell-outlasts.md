# A robot stood for minutes after a spell of slow syncs

**Found by** a model checking a fleet's record against the promises.

**How it showed.** After ten seconds of 24 ms syncs, robots stood for over four minutes on an idle pool.

**Cause.** The robot reports the median of its last 15 syncs, so the relay sent no plans, so nothing synced. Only syncs
of over 25 ms were timed again, and slowly.

**Fix.** While the relay says that no answer can come in time, or gives no cause, the robot times its disk each second,
and ten times a second once a sync was quicker than the median.

**Test.** `RobotTest.TimesItsDiskAgainWhileThatMayBeWhatKeepsPlansAway`.

**Cost.** Such a robot syncs an empty batch about once a second, unless its syncs take under 1 ms.

**Still open.** In two of five runs since, some robots stood for 8 and 18 s. The cause is not known, so
`tests/known-bugs/record/slow-disk-spell-outlasts.py` stays.
