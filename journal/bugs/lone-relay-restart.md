# A lone relay's restart cost up to 2.19 s

Area: networks. Status: fixed.

**Found by** a model judging drawn fleets from outside.

**How it showed.** The relay restarted in 30 ms, and the fleet drove again after 1.5 to 2.19 s, against a bound of 2.

**Cause.** Nodes dialled again only after 1.3 s of silence.

**Fix.** A node that has heard no relay for 0.6 s dials beside its link. An echo cancels that, so a pause or a gap
seldom costs the link; a shorter silence would have cost it always. Real robots have plans again 1.0 to 1.2 s after
the restart.

**Test.** `RosterWorld.ALoneRelaysRestartCostsLessThanASecond`, `AGapOfASecondCostsNoLink`.

**Cost.** After a gap of 0.6 to 1.3 s the handshake may win, and the robot then attaches anew. In the
simulator, 100 robots with a fault every 7.1 s drove 16% further when it was a restart. With gaps or pauses of 0.7 to
1.25 s, ten runs lay between 4% less and 6% more. Sites with over four steering relays do not dial beside a link.
