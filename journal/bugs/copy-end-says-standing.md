# Just after a copy's end, `log at` said that a driving robot stood

Area: logs. Status: replaced by [log-verdicts.md](../log-verdicts.md).

**Found by** a model checking a record of commands against the logs.

**How it showed.** For 3.4 s after the end of a copy of a driving robot's log, `log at` gave a killed robot's candidates
or "standing still", and `export --to` no rows. Both exited with 0, while the base took 0.7 m/s.

**Cause.** The longest schedule's time counted as known. That holds only if the robot stopped there.

**Fix.** Every time after the end of a copy or an archive is unknown. The candidates are still given.

**Test.** `CopiedLog.OneThatTookTheMarkFirstKeepsItsCandidatesAndKnowsNothingLater` and
`LogAt.ABootThatWasCopiedIntoAnArchiveByHandHasItsCandidates`. Both had asked for status 0 there.

**Cost.** A copy of a killed robot's folder also exits with 1 for its unconfirmed ticks. Its own folder does not.
