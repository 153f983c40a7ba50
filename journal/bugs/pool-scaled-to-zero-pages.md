# A pool that scaled to nothing raised two critical alerts

Area: status. Status: fixed.

**Found by** a model testing status, metrics and alerts.

**How it showed.** All robots parked, the watcher wanted no slot, and the last replica drained. That was a fault.

**Cause.** Neither `no_servers` nor the alert asked whether any slot was wanted.

**Fix.** With a pool, no loss and no demand, the verdict is `unknown`, with `pool_empty`. The relay stays ready.

**Test.** `OneVerdict.APoolThatScaledToNothingIsAFaultOnlyOnceItIsWanted`.
