# A policy's cancellation ended `leash.serve`

Area: models. Status: fixed.

**Found by** a model testing clients and connectors.

**Showed.** One `asyncio.CancelledError` ended the model's process.

**Cause.** It is no `Exception`.

**Fix.** Only an interrupt or an exit ends the loop.

**Test.** `test_a_cancellation_inside_the_policy_costs_only_its_own_call`.
