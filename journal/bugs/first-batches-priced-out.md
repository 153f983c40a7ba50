# No relay asked for the batches that would have made batches cheap

Area: batches. Status: fixed.

**How it showed.** Sites 69, 78, 94 and 65 of `bench/sites.py` drove 0.74 to 0.87 as far as an old release. Each has a 150 ms model with `batch_cost = 0.26`. The two that were traced made only single calls.

**Cause.** A named load's first 32 batches have a known row, and the server's offer counted that row: 232 ms for two robots, and not 189. At that price single calls
were better, so the 32 never came.

**Fix.** An offer counts only the known rows that last. Site 69 rose from 1,523 m to 1,947, site 94 from 394 to 481, and site 65 from 350 to 428.

**What failed.** Reporting the known row's share of each call as a wait, so that the server would not seem slow for those 32, gave 1,858, 451 and 428.

**Test.** `Batches.AreAskedForThoughALoadsFirstOnesHaveAKnownRow`.
