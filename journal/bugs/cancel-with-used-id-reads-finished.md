# A `cancelOrder` with a used id was dropped in silence

Area: orders. Status: fixed.

**Found by** a model testing VDA 5050.

**How it showed.** A fleet manager restarted its count. The robot drove on, and the id read `FINISHED`.

**Cause.** The id alone made a repeat.

**Fix.** A cancellation is a repeat only with the same id, type and timestamp. Any other action with a used id is refused with an
error, unless it has had its effect.

**Test.** `VehicleTest.AnIdThatIsUsedAgainCancelsAnOrderButEndsNoPause`.
