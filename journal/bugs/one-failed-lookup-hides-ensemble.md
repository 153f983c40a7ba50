# One failed request hid an ensemble

Area: models. Status: fixed.

**Found by** a model testing the fixes to connectors.

**Showed.** After one 502 for the metadata, new weights drove a pinned robot 2 m under the old version.

**Cause.** Any status but a busy one meant for good that the model was no ensemble. A busy one meant so for that reply.

**Fix.** While the request fails in a way that may pass, the reply's version is not believed, and the next call asks
again.

**Test.** `test_no_version_is_believed_while_the_metadata_cannot_be_had`.
