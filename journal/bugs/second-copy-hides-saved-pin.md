# An old second copy hid the later pin

Area: orders. Status: fixed.

**Found by** a model testing the clients.

**How it showed.** After `FOLDER.restraints` went back to a snapshot, or its pin was emptied, a withdrawn version drove 2.8 m.

**Cause.** The second copy is written first, so it was always taken for the later.

**Fix.** Each note is saved with a rising number, and the higher one counts. The number is an extra key or line, which older
readers pass over. An empty file cannot be read. The second folder is now made at the start, so a first hold is never in the log's
folder alone.

**Test.** `RestraintsTest.AnOldOrEmptySecondCopyHidesNoLaterNote`, `test_a_hold_outlasts_a_kill_and_the_logs_folder`.
