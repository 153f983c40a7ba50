# No relay asked for the batches that would have made batches cheap

Area: batches. Status: fixed.

**How it showed.** Sites 69, 78, 94 and 65 of `bench/sites.py` drove 0.74 to 0.87 as far as an old release. Each has a 150 ms model with `batch_cost = 0.26`. The two that were traced made only single calls.

**Cause.** A named load's first 32 batches have a known row, and the server's offer counted that row: 232 ms for two robots, and not 189. At that price single calls
were better, so the 32 never came.

**Fix.** An offer counts only the known rows that last. Site 69 rose from 1,523 m to 1,947, site 94 from 394 to 481, and site 65 from 350 to 428.

**What failed.** Reporting the known row's share of each call as a wait, so that the server would not seem slow for those 32, gave 1,858, 451 and 428.

**What the false price had hidden.** On six slots of 321 ms (the search's `batching` seed 10), relays now chose pairs, which seldom filled, and drove 0.174 m per server-second
against 0.213 with single calls. A size's worth now allows for the chance that no other frame comes while the robot can wait. That fleet drives 0.205, and sites 69, 94 and 65 drive 1,979 m, 471 and 385.
The length of that wait is fitted. With half a frame's period, sites 94 and 65 went back to single calls. With one period whatever the stride, so did the search's seed 28, at a cost of 6%.

**Test.** None is left: [every batch has that row again](../checked-batches.md), and such a model makes single calls.
