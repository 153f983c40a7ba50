# A full link to a server stood the fleet, and moved it back and forth

**Found by** a model drawing links between relays and a server. Where requests needed 70% of the link, 16 robots made 0.2 m/s. Where
each relay had its own queue, they also changed relays every 5 s, which release 0.3.0 has no rule to do.

**Cause.** A relay sent a request for each idle slot, so all waited for the link, came late, and were asked for again. Its own
requests then made its path seem poorer than the idle standby's.

**Fix.** A server's slots count as taken while over 50 ms of parts wait for its link. A request that the server has not seen by the end of its
budget ends bursts, as one that is cut short does. And a relay whose path mends just as its robots leave keeps its verdict for 60 s,
so full is compared with full.

The last rule alone ended the moves, but cost metres, since each move had emptied the queue: 0.79 m/s fell to 0.30 on one
link. With the first it is 0.99.

**Test.** `FullLinks.*`, `Paths.AFleetThatFillsEachRelaysPathToTheServerDoesNotMoveBackAndForth`.

**Cost.** Such a fleet still moves once a minute. After a real fault of a few seconds on its path, a relay stays in reserve for a minute.
