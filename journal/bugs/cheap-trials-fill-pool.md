# The trials of failing robots filled a pool, and a sound robot stood

Area: blame. Status: fixed.

**Found by** a model reviewing the fixes to trials. On four slots of a 200 ms model, 24 robots got plans over their limits. The one sound
robot fell from 1.00 m/s to none, for good.

**Cause.** A trial counted as free if turns left two slots over, however many robots had one each second.

**Fix.** While a tier has turns, trials are free only if all of them would fit in half of what is left. That robot now keeps 1.00 m/s, and the
others get 1.6 calls a second in place of 18.5.

**Test.** `Blame.TheTrialsOfManyFailingRobotsLeaveASoundOneItsSlots`.

**Cost.** Where so many fail, one that is mended can wait 15 s for its trial, as on a short pool. The 120 sites drive as far.
In the simulator, a fleet at expiry 2,000 drives about a quarter less just after a spell of rejections. Real processes did not show that.
