# Damage that erased a step of the clock made a drive pass for no record

Area: logs. Status: fixed.

**Found by** a model testing the logs, with a damage trial.

**How it showed.** The clock had been an hour ahead for a while, in a boot's last segment. With that stretch damaged,
`log at` said "no record" of it, with exit status 0.

**Cause.** The search goes by the clocks that are left, and only a boot's next segment keeps a second copy of them.

**Fix.** If a boot's last segment has lost records, a time that no segment covers is unknown.

**Test.** `LogAt.ATimeThatOnlyLostRecordsCouldHoldIsUnknown`.

**Cost.** On such a log, a question about a time when the robot was off exits with 1.
