# A slow model loses metres to trials of batches that no relay asks for

Area: batches. Status: open.

**Found by** the search's `batching` seed 9930026: 23 robots on four slots of a 227 ms model, with `batch_cost = 0.6`. With `batch = 16` the fleet drove 93% as far as
with single calls, from 12 s to 42 s. From 42 s to 132 s it drove 98% as far, on three other seeds.

Of 375 new seeds, [eight lost 7 to 28%](drawn-fleets-recover-slowly.md#3000-new-seeds). The worst had one slot. Their cause was not traced.

**Cause.** In a traced run the relay kept to single calls, while the servers gave slot time to trials. A server stops testing only once its smallest batch is
surely too slow, and this one is near the limit. Judging by the median time again won back half of the lost plans: 600 in place of 573, against 637 with single calls.
But a server then gives up good batches on a guess.

**Ruled out.** Each of the changes in [urgency.md](../urgency.md) to ranking, waiting, sending ahead and judging a size was switched off by itself, and none moved the metres.

**Not built.** A server could put off every repeated trial while no relay has asked for a batch.

**Narrowed.** Such trials now get [0.25% of a slot](../checked-batches.md#batches-that-are-not-worth-their-trials). Those nine seeds pass, as do seeds 9930000 to 9930059.
Site 78 of `bench/sites.py` still drives 8,589 m, against 8,952 with single calls. That was not traced.
