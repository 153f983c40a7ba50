# A lone relay's restart cost up to 2.19 s

**Found by** a model judging drawn fleets from outside.

**How it showed.** The relay restarted in 30 ms, and the fleet drove again after 1.5 to 2.19 s, against a bound of 2.

**Cause.** Nodes dialled again only after 1.3 s of silence.

**Fix.** A node that has heard no relay for 0.6 s dials beside its link. An echo cancels that, so a pause or a gap
seldom costs the link; a shorter silence would have cost it always. Real robots have plans again 1.0 to 1.2 s after
the restart.

**Test.** `RosterWorld.ALoneRelaysRestartCostsLessThanASecond`, `AGapOfASecondCostsNoLink`.

**Cost.** After a gap of 0.6 to 1.3 s the handshake may win, and the robot then attaches anew.
