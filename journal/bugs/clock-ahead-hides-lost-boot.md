# A clock that had been ahead hid a lost boot

**Found by** a model testing the logs, with a damage trial.

**How it showed.** A boot was deleted from the middle of a robot's folder, and an export lacked its commands with exit
status 0.

**Cause.** The boots before the gap had later times, so those after it were put first. They then read as a pruned old
disk, followed by a new one.

**Fix.** A boot also names the one before the last, which orders the two sides of such a gap.

**What is left.** Two or more boots in a row, or a boot before one of 0.3.0:
`tests/known-bugs/watch/clock-ahead-hides-lost-boot.py`. Trusting the mark for the order was not built, since a backup
that is copied in brings its own. An archive's manifest shows such a loss.

**Test.** `LogAt.ALostBootShowsThoughTheClockWasAheadBeforeIt`.

**Cost.** Eight bytes in each recap.
