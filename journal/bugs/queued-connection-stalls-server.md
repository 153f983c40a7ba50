# Behind a proxy that queued a second connection, a model with no echo drove nobody

Area: models. Status: fixed.

**Found by** a model testing the mends for models.

**How it showed.** Each call waited out a timeout: 0 m in 20 s, where 0.3.0 drove 10.

**Cause.** The server waited for its next connection before it closed the last.

**Fix.** It closes first.

**Test.** `Openpi.AModelWithNoEchoServesThoughItsSecondConnectionIsQueued`.

**Cost.** None.
