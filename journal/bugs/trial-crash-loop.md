# A trial that killed the model was repeated for ever

Area: models. Status: fixed.

**Found by** a model testing servers and models. A model that died on five rows was killed every 4.4 s, and the fleet
drove an eighth of its pace.

**Cause.** The model's return wiped the failed size and its back-off.

**Fix.** They last as long as the version. When the same size takes the connection down again, the back-off grows
eightfold, up to an hour.

**Test.** `Batches.OfASizeThatKillsTheModelAreTriedEverMoreRarely`.

**Cost.** A model that is given more memory under the same version may wait an hour for larger batches.
