# One robot at a partitioned relay keeps a slot for good, and the fleet stands beside it

**Found by** a model checking a fleet's record against the promises.

**Showed.** Two relays, 12 robots, and one slot of a 50 ms model at expiry 1,500 (44% busy: ample). The steering relay
is cut off from the standby and from 11 robots. It still hears the server and bot-0. They failed over, and fell from
1.00 to 0.08 m/s each for as long as the cut lasted (3 of 3). The slot was 7% busy, and status said "The pool is short".
Also with relays that hear each other, when one robot cannot reach each relay: 12.0 fell to 2.0 m/s in all, twice in 72
s. With 24 robots on three slots one stray cost 22% (8.8 to 6.8); once, one second of 70% radio loss left such a stray
for 32 s. A batching pool has few slots (README: 6 for 400 robots), so one stray robot takes some 67 robots' share.

**Cause.** `relay/scheduler/demand.cpp`: a relay with one slot and any robot reports `level_with_one_less` 0, so
`chance_of_move` (`server/lending.cpp`) never moves that slot, whatever the other side's weight. The other relay books
only lent slots (`Bookings::count`), so with none it runs one turn at a time ("alone"), although the slot is offered as
spare. Not `split-site-lends-by-weight`: weight favours the 11 here.

**Fix.** None yet. To try: Book spare slots that are seen to idle, or let a last slot go to a far heavier relay (its old
holder drives on spare ones).

**Test.** `tests/known-bugs/fleet/one-robot-keeps-last-slot.py`, which is expected to fail.
