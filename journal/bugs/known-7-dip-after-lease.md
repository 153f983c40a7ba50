# After a lease the wheels dipped and were sped up again

Area: guard. Status: fixed.

**Found by** a model checking a fleet's record against the promises. It was known.

**How it showed.** A pause of 17 ms let the base brake from 0.300 to 0.233 m/s. An eased stop then told it 0.297.

**Cause.** Any command could reach the base up to 19 ms after the last had lapsed. A plan that joined the last could
jerk it in the same way.

**Fix.** Only the full brake may. A lease that will be eased ends 14 ms before its expiry, and a later tick ends the
ease. A joining plan's first step suits a base that has braked until 14 ms into the tick, and is void after that.

**Test.** `EasedBeatTest.*`, `EveryTickTest.*`. The rig and the outside check now judge each command by the wheels'
speed.

**Cost.** For a base that obeys deadlines, 2.4% of the metres on `empty` and 7.6% on `strict-board`. See
[slack.md](../slack.md) for the eased stop.
