# A model with few plans lost half its batches, and its shifted rows could pass

Area: batches. Status: fixed.

**Found by** a model attacking these fixes. With two plans, a sound model drove 39 m of 75, and a shift after a reload
gave robots a few wrong plans. Neither was released.

**Cause.** One known row shows nothing if another row has the same answer. Only the first row was compared with it, and
a likeness cost the batch.

**Fix.** The known row must stand out from every row, or the batch is withheld. If that happens twice in 16 batches,
they also start with a known row whose answer differs from the last's, for as long as it goes on. Reversing, shifting or
copying then always shows.

**Test.** `Batches.OfAModelWithTwoPlansAreNeitherLostNorShiftedUnseen`.

**Cost.** A second row, for such a model.
