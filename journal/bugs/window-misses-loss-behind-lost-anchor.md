# A window missed a loss in a boot's last segment

Area: networks. Status: fixed.

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** In random trials with two neighbouring segments damaged, an export of one second gave no rows, and
exited with 0.

**Cause.** If the last segment had lost its anchors, the boot's end was taken from the segment before.

**Fix.** The end comes from the last segment that has any batch, and only the clock from an earlier one.

**Test.** `Window.NamesAnyLossInItThoughNeighbouringSegmentsAreBothDamaged`.

**Cost.** None.
