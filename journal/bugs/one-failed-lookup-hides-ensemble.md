# One failed request hid an ensemble

Area: models. Status: fixed.

**Found by** a model testing the fixes to connectors.

**Showed.** After one 502 for the metadata, new weights drove a pinned robot 2 m under the old version. After a first
fix, one 400 did the same.

**Cause.** Any status but a busy one meant for good that the model was no ensemble. A busy one meant so for that reply.

**Fix.** Only metadata that arrived is remembered. While the request fails in a way that may pass, the reply's version
is not believed. Any other refusal lets that one reply through, since a gateway may serve no metadata.
Such a gateway was then asked after every call, so each further refusal lets one more reply through, up to 64.

**Test.** `test_no_version_is_believed_while_the_metadata_cannot_be_had` and
`test_a_refusal_of_the_metadata_is_not_remembered`.
