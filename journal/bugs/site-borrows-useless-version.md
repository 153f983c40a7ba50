# A site borrowed slots of a version that its robots could not use

Area: sites. Status: fixed.

**Found by** a model that simulated pinned robots at one of two sites, on 10 servers of one version and 3 of another.

**Showed.** With a cap of 3, the pinned robots never moved. With a reserve of 6, their site held four idle slots, and the other site drove 414 m of a possible 696.

**Cause.** A relay told every server what all of its robots wanted. Slots of the wrong version then filled its cap or its reserve.

**Fix.** A relay leaves out what robots of other versions lack. Where pinned robots are the worse off, it counts one borrowed slot fewer to their
version's servers. The site goes one over its cap, and the other servers recall one. Unless they have none, it trades only if the pinned robots would
still be no better off than the rest, so that two pins do not trade for ever.

**Test.** `Sites.ASiteAtItsCapTradesItsSlotsWhenItsRobotsChangeVersion` and `Sites.ASiteKeepsNoSlotOfAVersionThatItCannotUse`.

**Cost.** The two cases now drive 100 m of 100, and 696 m. Of six others with pins, on one seed, three did not change, one gained, and two lost 1% and 2%.
