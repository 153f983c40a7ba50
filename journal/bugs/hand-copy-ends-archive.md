# After a board was copied in by hand, its archive took all later time for no record

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model testing the logs, with random histories.

**How it showed.** A board was retired as the documents say, and the robot drove on with another. Until that one's first
segment came, `log at` said "no record" of its driving, with exit status 0.

**Cause.** Only a segment that the robot had sent showed that the log might go on.

**Fix.** The time after an archive's last boot is unknown, however that boot came. Its candidates are kept.

**Test.** `LogAt.AnArchiveKnowsNothingAfterABootThatWasCopiedInByHand`.

**Cost.** A question about the time after a robot was retired for good exits with 1.
