# With several slots, a replaced model inherited the batch proof

Area: batches. Status: fixed.

**Found by** a model testing servers and models. Every connection broke, the successor reversed its rows, and over 2,000
ticks turned on another robot's plan.

**Cause.** Slots came back one by one, so the model never counted as lost.

**Fix.** The known row tests each real batch, whatever became of the connections. A model that is lost must also pass
its largest size again.

**Test.** `Batches.DriveNobodyWrongAfterAReloadUnderTheSameVersion` and `WaitForARetestAfterTheModelWasLost`.

**Cost.** See [the known row](../known-row.md).
