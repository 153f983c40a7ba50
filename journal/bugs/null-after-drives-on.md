# A replacement with `"after": null` was refused, and the old task drove on

Area: orders. Status: fixed.

**Found by** a model testing the clients and connectors.

**How it showed.** The robot drove 2 m in 4 s after a park. So it did after an empty instruction that was put `first`.

**Cause.** Any `after` or `first` was taken to show that the message was no replacement.

**Fix.** `after` counts only if it is a string, and every refused message with an empty instruction parks.

**Test.** `DispatchBridgeTest.EveryRefusedReplacementParks`.

**Cost.** None.
