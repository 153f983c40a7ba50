# A very slow shadow was called unusable, and never late

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A shadow gave good plans after 3.5 s. Status said 0% late, and 100% unusable.

**Cause.** A call with no answer after 3 s counted as failed.

**Fix.** It counts as late.

**Test.** `Counted.AShadowThatTakesSecondsIsLate`.
