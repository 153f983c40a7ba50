# Any folder with a manifest lost its last candidates

Area: logs. Status: fixed.

**Found by** a model attacking the fixes to the log.

**How it showed.** A killed robot's files were copied into the archive by hand, or its folder had been restored from
there. 16 of its 66 moving commands had no row.

**Cause.** The fix for [archive-end-false-candidates](archive-end-false-candidates.md) took a manifest for proof that
the newest boot went on elsewhere.

**Fix.** Only a segment that the manifest lists was sealed by its robot, so only that is taken to go on.

**Test.** `LogAt.ABootThatWasCopiedIntoAnArchiveByHandHasItsCandidates`.

**Cost.** After an archive crashes between storing a segment and listing it, that segment reads like a copy by hand
until its robot calls again.
