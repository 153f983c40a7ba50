# A `done` that was a dict passed for absent

Area: models. Status: fixed.

**Found by** a model testing clients and connectors.

**Showed.** The robot drove 2.9 m past its goal, with no warning.

**Cause.** A dict is flattened into nested names, and none of those is `done`.

**Fix.** `done` is absent only if no output has that name or lies under it.

**Test.** `Output.RefusesADoneThatIsADict`.
