# A site looked better for losing its robots

Area: status. Status: fixed.

**Found by** cutting off 10 of one site's 12 robots, and killing 2 of another's 6.

**How it showed.** The second site came first, and the first had "100% with a plan".

**Cause.** The share was taken over the robots that were heard, and sites were ranked by it.

**Fix.** A robot that fell silent in mid-task counts as wanting a plan, and having none. Sites rank by that share, or by their share of silent robots if that is worse.
A robot whose relay is merely out of the watcher's sight is still left out, and has its own finding.

**Test.** `Pooled.SilentRobotsCountInASitesRankAndItsShareWithAPlan`.
