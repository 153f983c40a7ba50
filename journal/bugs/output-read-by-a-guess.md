# A model's numbers were read by a guess

Area: models. Status: fixed.

**Found by** a model that read the config's defaults.

**How it showed.** With no `output.kind`, waypoints passed for velocities: 0.3 m ahead became 0.3 m/s. With no `step_ms`, any plan had steps of 100 ms.

**Cause.** Both keys had defaults, and no protocol's reply says what its numbers mean.

**Fix.** Both are required. A kind also states the units and the order of two columns, and the refusal says which. More columns were refused already.
A reply could have carried both, but the committed steps that go to the model are made in those terms before any reply.

**Test.** `Output.HasNoMeaningUnlessTheConfigGivesIt`.
