# A stall in a tick that was put off leaves a keeper's link no time

Area: bases. Status: fixed.

**Found by** the simulator's search, and by drawn fleets of keepers that stall for 11 ms.

**How it showed.** P4 broke: a tick "came too late for the base", and the robot braked to rest.

**Cause.** After one stall, a ramp's ticks are put off by up to 7.7 ms, which leaves 12 ms for the next stall. A keeper's link may
take 8 ms, which also leaves 12. Both counted on the same 8 ms. A wait of 7.5 ms, 9.6 ms more in a stall and a round trip of 6 ms make 23 ms.

**Fix.** A keeper's `accept_by` is put off as much as the tick was, but never past the lease's expiry or `accept_within_ms`. The command must
still be sent within its tick. The next tick waits for the answer until then. A keeper slews, so the late command cannot jerk its wheels.

The other design was to take the round trip off the longest wait. It was not built: at 115,200 baud, a ramp that ran 0.5 ms late would end its lease.

**Test.** `Gap.ATickThatWasPutOffLeavesTheLinkItsWholeTime`, and `Sim.ShortStallsInARampCostNoTickOnAKeepersSlowLink`.

**Cost.** None while no tick is put off.

## The same at a lease's ends

Search seed 3310936 lost a tick to a stall of 8.7 ms, on a round trip of 6 ms. A schedule left 14 ms before the age limit, and before an eased lease's
expiry. That is a stall and 2 ms of link, and a keeper's link may take 8. The first margin is now a whole tick on a keeper.
`AShortStallCostsNoTickOnAKeepersSlowLinkAtEitherEndOfALease` loses six ticks without that.

With 100 keepers on 25 servers of 350 ms, it costs nothing at the defaults, and 1.5% at an expiry of 1,500 ms.

A whole tick before an eased lease's expiry was tried too, and cost 14% at 500 ms. In its place, a keeper takes any command until its tick's end, even once it has begun to brake.
It slews, so that jerks nothing. Eased steps have a kind of frame of their own, for which no wheel speeds up. That costs no metres.

A first command that had to wait for its step still lost its tick near the age limit: a wait of 4 ms, a stall and the round trip did not fit in 20. On every base, the
check for age now counts from the end of that wait. `AShortStallCostsAKeeperOnASlowLinkNoTick` loses a tick without that.

Five of 400 drawn fleets then lost a tick to stalls of 11.7 to 11.9 ms, on a round trip of exactly 8 ms. The allowance for the clocks' drift takes
about 0.3 ms, so the robot now warns of a round trip from 7.7 ms.
