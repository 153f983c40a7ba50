# A slow batching model that started under load kept to single calls

Area: batches. Status: fixed.

**Found by** `bench/sites.py`, once [the first 32 batches](../checked-batches.md) were checked.

**Cause.** Relays priced batches that hold each frame twice as if they would always be so dear, and asked for none.

**Fix.** The offer says that its batches will cheapen. A relay that is short of slots then counts them for twice their worth.

| on the 29 sites with batches | before | twice | four times |
| --- | --- | --- | --- |
| mean metres, against the best earlier release | 0.924 | 0.963 | 0.957 |
| site 12 | 0.60 | 0.90 | 0.90 |
| the worst site | 0.603 | 0.694 | 0.641 |
| the worst wait | 1.565 | 1.312 | 1.326 |

At 1.3 times, site 12 did not move. The worst is now site 111, which pays for the known row.

**Test.** `tools/checks/sites`.

**Cost.** Sites 32 and 56 lose 2% of their metres, and site 32's longest wait grows by an eighth.
