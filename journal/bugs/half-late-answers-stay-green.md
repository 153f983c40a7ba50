# The verdict can stay green when half of the answers are late

Area: status. Status: fixed.

**Found by** running the crawl of `tests/known-bugs/status/crawl-flaps-to-well.py` (before commit 0e78020b) in virtual time, with 20 phases of the relay's samples, each with its own draws.

**How it shows.** With every answer late, no verdict is green after 5 s, at any phase. With half of them late, 18 of 20 runs have a green sample
that a watcher could still show at 5 s. The last one came within 8 s in 16 of those, and at 16 and 23 s in the other two.
Real processes, with the one seed of their test, left green within 3.8 s in 24 of 24 runs on a busy host.

**Cause.** Green rested on no robot having reported a crawl yet. Samples come every 2 s, and a watcher adds up to 1 s. In the long cases the relay has the robots take turns, and only turns count towards a crawl.

**Fix.** The relay sees each late answer at once, so green now also needs that evidence. While the share of calls lost in the last 3, 7 or 13 s is 25 points above
that of a minute ago, or is over 40%, the verdict is at best `unknown`, with the cause `answers_late`.

**What failed.** Two earlier attempts tuned the robot's rule, which cannot be quick without false alarms. Counting only late answers passed the test's 20 draws, and failed
26 of 286 others: half of the slow calls are recalled, when a newer one overtakes them, and never count as late. A fixed bound of a quarter is too low for `strict-board`, which wastes 28% of its work.

**Tests.** `LateAnswers` in tests/ops/cluster, and `test_no_verdict_is_green_while_late_answers_make_robots_crawl` in tests/real/status.
