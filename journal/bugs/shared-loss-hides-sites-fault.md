# A dead shared replica removed a site's fault from the region's verdict

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** A site lost all of its own pool. Then one shared replica of five died, and status exited with 4.

**Cause.** The region dropped every site's `capacity_lost` once it had one of its own.

**Fix.** A site reports its own and shared pools apart. The region leaves out only a repeat of the shared loss, and only if that
lowers no level.

**Test.** `Pooled.ASharedLossHidesNoLossOfASitesOwn`.
