# One relay's link stood for the whole line

Area: status. Status: fixed.

**Found by** `test_a_thin_line_is_named`, which failed in 3 runs of 72.

**Showed.** A line dropped a seventh of its packets for 30 s, and status was green.

**Cause.** Status kept one relay's view of each server. The traffic is periodic, so a limiter can settle into dropping
only the standby's heartbeats.

**Fix.** A server's loss is the worst of the site's links to it. The line was then named in 128 runs of 128, within 15
s.

**Test.** `Pooled.ALineIsThinWhicheverRelayItsLossesStrike`.
