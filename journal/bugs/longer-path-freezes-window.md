# A busy link to a server stayed narrow once its path grew longer

Area: networks. Status: fixed.

**Found by** a model drawing links, after the fix for [full links](full-server-link-moves-fleet.md). With 40 ms more of round trip, eight robots
fell to 0.51 m/s for good.

**Cause.** The longer round trip was taken for a queue, so the window could not grow. The least round trip rose only after the link had
been idle, and a narrow link never was.

**Fix.** While the window is 32 or less, it rises with each message. Where the window is wider, 25 to 50 ms more still stops its growth.

**Test.** `Paths.ABusyLinkToAServerKeepsItsRateWhenItsPathGrowsLonger`.

**Cost.** A slow link that is always full may hold a longer queue.
