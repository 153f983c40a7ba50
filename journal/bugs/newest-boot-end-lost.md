# Damage to the newest boot's end read as a power cut

Area: logs. Status: fixed.

**Found by** a model testing the logs, with a damage trial.

**How it showed.** A folder whose newest segment had been cut, zeroed or deleted was "intact", with a closed list of
candidates that lacked commands. The next boot then vouched for the short end.

**Cause.** The bytes are those that a power cut leaves, so nothing in the segment can tell. Only the next boot or an
archive noted how far a boot had got.

**Fix.** After each sync, and before the batch counts as written, the writer notes its extent in `0.leashmark`. Readers
check the end against it, and the next boot carries it on. It is never ahead of the disk, so it needs no sync and a
power cut gives no false alarm. A synced mark would double each plan's wait for the disk.

**What is left.** A power cut can take the mark back by about 35 s. A disk that then also loses synced blocks has broken
the one thing that the log assumes, and could lose a synced mark as well. Logs of 0.3.0 have no note at all: a cut one
is byte for byte a log that a power cut could have left, so no reader can tell. `verify` and `at` now say so of any end
that nothing notes. A question about the lost time gets "not known", and the promises assume a disk that
keeps what it has synced.

**Why no fix exists.** A disk that takes the segment and the mark back by 3 s leaves the very files that a kill 3 s earlier would have left, whatever they hold.
A reader that called them damaged would say so of every power cut. Only a witness on another disk can tell, and the
archive is that, for all but the last minute.

**Test.** `LogAt.AnyLossAtTheEndOfTheNewestBootShowsAlsoAfterTheNextStart` and
`LogAt.AnEndThatNothingNotesIsSaidToBeSo`, and `tests/real/log/test_verdicts.py`.

**Cost.** An open, a 64-byte write to the cache and a close for each batch.
