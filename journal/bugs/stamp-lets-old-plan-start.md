# A frozen write started a plan on a frame of 519 ms

Area: guard. Status: fixed.

**Found by** search seed 3301260: a base that reads stamps, at expiry 1,500. The board froze for 30 ms between its last look at the clock and the write of a plan's first command.

**Cause.** A stamp carries `valid_until` and not `accept_by`. At expiry 500 the first already keeps P1. Under a longer expiry it was 40 ms after the tick's start, whatever
the frame's age. The promises had assumed that freeze away.

**Fix.** The first command lapses by `accept_within_ms`, and the controller takes no command that has lapsed. That alone would let the base brake in the first tick, or never read the command, and the
second command would then be a late start. So the first tick begins a tick and 14 ms before the limit, or a tick and the lag if that is longer, and the robot tells its relay so. A first
command that leaves after its tick ends the lease, as before.

**Not built.** A plan that comes in the last 20 ms could get a lease of one tick, as at expiry 500. It would cut short the longer lease that it replaces.
A renewal just after the first command would win 10 of those 20 ms, with a new kind of command for the audit to judge.

**Cost.** None at expiry 500, or on other bases. At 1,500, 100 strict boards on 25 slots of a 350 ms model fall from 2.21 m per server-second to 1.97 (60 s, two seeds),
since more plans come too late to start. The first try also took the lag off the stamp, and gave 1.82. That was needless: a late look makes a stop late, and never revives a command.

**Tests.** `Sim.AFrozenWriteStartsNoOldPlanOnABaseThatReadsStamps` and `LongStampedGap.*`.

## A first command that lapsed unread

In one of some 1,000 drawn fleets with frequent stalls, the log confirmed a command that the base had discarded. A plan with a lease of one tick started 16 ms late,
7.5 ms before its expiry, and the base's next look came 9.9 ms later. A late tick already ended a running lease, but a start had no such rule.
A plan now starts only while its expiry is the lag and 12 ms away, and a first command that leaves within the lag of the expiry is logged as late. A check before
the write alone was not enough, since the write can freeze. With a lag of 10 ms, a tick that runs on time refuses no plan. With 20 ms, it refuses about half of the leases of one tick.
The test is `StampedGap.NoPlanStartsIfItMightLapseBeforeTheBaseReadsIt`.
