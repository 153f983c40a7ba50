# The verdict can stay green when half of the answers are late

Area: status. Status: open.

**Found by** running the crawl of `tests/known-bugs/status/crawl-flaps-to-well.py` in virtual time, with 20 phases of the relay's samples, each with its own draws.

**How it shows.** With every answer late, no verdict is green after 5 s, at any phase. With half of them late, 18 of 20 runs have a green sample
that a watcher could still show at 5 s. The last one came within 8 s in 16 of those, and at 16 and 23 s in the other two.
Real processes, with the one seed of their test, left green within 3.8 s in 24 of 24 runs on a busy host.

**Likely cause.** Samples come every 2 s, and a watcher adds up to 1 s. In the long cases the relay has the robots take turns, and only turns count towards a crawl.

**Script.** `tests/known-bugs/suites/half-late-answers-stay-green.py`. With real processes, `status/crawl-flaps-to-well.py`. That one was a test for a while, but it passes
by its seed, on 0.4.0 too. It becomes a test when the bug is mended.
