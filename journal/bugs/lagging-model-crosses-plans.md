# A model that lagged by one call drove robots on each other's plans

Area: models. Status: fixed.

**Found by** a model that served a policy which read its buffer too early.

**How it showed.** With single calls, a robot that was told to wait drove 10 m in 20 s. `--check` passed the model, and status was well.

**Cause.** Answers were compared only for batches. `leash.serve` names each request by itself, so the names were right.

**Fix.** A trial before the model joins, and repeats in service. [The design](../lagging-models.md) has the limits.

**Test.** `LagTrial`, `LagWatch`, and `tests/real/models/test_lags.py`.
