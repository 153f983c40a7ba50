# A full link to a server stood the fleet, and moved it back and forth

Area: relay choice. Status: fixed.

**Found by** a model drawing links between relays and a server. Where requests needed 70% of the link, 16 robots made 0.2 m/s. Where
each relay had its own queue, they also changed relays every 5 s, which release 0.3.0 has no rule to do.

**Cause.** A relay sent a request for each idle slot, so all waited for the link, came late, and were asked for again. Its own
requests then made its path seem poorer than the idle standby's.

**Fix.** A server's slots count as taken while over 50 ms of parts wait for its link. A request that the server has not seen by the end of its
budget ends bursts, as one that is cut short does. The fleet then makes 0.9 m/s or more at that load.

**The moves.** A relay whose own requests filled its path states no detour, and keeps its low place for 60 s after its robots have left. That first
missed a deep queue, which takes each burst whole, so nothing backed up at the relay. A request that takes 50 ms to cross now shows a full path, and
ends bursts. That left each robot one move, but only about 1 m in 48 s on 2 Mbit/s, since the least window of 32 parts is itself 150 ms of queue there.
With 16 parts, each drove 4 to 6 m. With 10 they drove 1 to 10 m, and with 6, 0.3 to 10. The link could carry about 17 m each.

Tried and undone: any path that mended just as its robots left also kept its [detour](slightly-further-standby-is-never-taken.md) for 60 s. A model
reviewing that found a fleet crawling for 45 s at a slow relay, beside one whose brief fault had ended: `Paths.ADetourThatHasEndedKeepsNoRobotAway`.

**Test.** `FullLinks.*`, `Supplies.*`, `Paths.AFleetThatFillsEachRelaysPath*`.

**Cost.** A fleet whose link is too thin at only one relay moves by places alone, so not to a standby that is further from it.
