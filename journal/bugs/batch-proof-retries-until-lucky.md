# A model caught mixing rows was retried until it passed

Area: batches. Status: fixed.

**Found by** a model testing servers and models. After a failed trial, later ones drew rows with one instruction, and
passed. A fifth of all moving ticks then turned wrongly.

**Cause.** Each trial took other examples, and a failure was forgotten.

**Fix.** The batch that failed is kept. Once the wronged frame has got its own answer three times alone, calls stay
single until that very batch passes twice. If that happens again it must pass 16 times, and then 128.

**Test.** `Batches.ThatFailedAreNotRetriedUntilTheyPassByLuck` and `OfAModelThatMixesRowsNowAndThenAreSoonGivenUp`.

**Cost.** A model that mixes rows only at one size gets no batches, unless `max_batch` is set below it.
