# New weights inside a Triton ensemble passed a pin

Area: models. Status: fixed.

**Found by** a model checking Leash against the protocols' own documents.

**How it showed.** With a stand-in for Triton, about 140 ticks of new weights drove a robot that was
pinned to `nav/1`, and were logged so.

**Cause.** An ensemble's version is its own, and stays when a model in it changes. The server
believed any `model_version`.

**Fix.** Each slot reads the model's metadata at its warm-up. An ensemble must name its weights in
an output `model_version`, or be excused by `cannot_name`.

**Test.** `test_an_ensembles_own_version_names_no_weights`. It has not been run on Triton itself.

**What remains.** Nothing shows that a Python model calls other models, or that an ensemble stands
behind a gateway which serves no metadata. While a gateway is too busy to give the metadata, the
reply's version is believed, and the slot asks again after each call.
