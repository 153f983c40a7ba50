# A slip's recovery counted twice, and a slow localiser made a robot save each second

Area: orders. Status: fixed.

**Found by** a model testing recent fixes.

**How it showed.** One slip of 0.6 m held a sound robot 1.2 m from an area. With a position each 1.6 m, a driving robot wrote `frozen_position` once a second.

**Cause.** The count's reach grew by any move of the position, and each end of a short freeze was saved.

**Fix.** The reach grows only by the way from the first to the last place at which the position was stuck (`Whereabouts.AlsoIfThatPositionIsNoisy`). The end of a freeze of under 3 m is saved at the next rest.

**Test.** `Whereabouts.ASlipsCountReachesNoFurtherAsThePositionRecovers`. The saves have no test: the finder's script counted one in 30 s after the fix.
