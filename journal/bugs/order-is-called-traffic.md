# An operator's hold was called a hold in traffic

Area: status. Status: fixed.

**Found by** putting on a robot's local stop under a hold.

**How it showed.** Status said "also, it is held in traffic", and named no order. The robot's own words for every hold were the same.

**Cause.** Those words date from before orders.

**Fix.** The robot says "it is held". Status adds the order, or "in traffic" if there is none.

**Test.** `Ordered.AHoldIsNamedBesideALocalStop`.
