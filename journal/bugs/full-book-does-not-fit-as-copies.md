# A full book did not fit at a new site

Area: orders. Status: fixed.

**Found by** a model testing a region's orders.

**How it showed.** The site refused the last orders, and stood for good.

**Cause.** A copy is larger than its order, and had the same room.

**Fix.** Copies may fill 128 KiB.

**Test.** `RollCall.FindsRoomForACopyInAFullBook`.
