# A replica that drained while one site was away was called lost

Area: status. Status: fixed.

**Found by** a model testing keys and regions.

**How it showed.** One site's relay was paused while a replica said farewell to the other. The region reported a loss.

**Cause.** Each site remembered only the farewells that it heard.

**Fix.** The region remembers them, and tells every site.

**Test.** `Pooled.AFarewellThatOneSiteHeardHoldsForTheRegion`.
