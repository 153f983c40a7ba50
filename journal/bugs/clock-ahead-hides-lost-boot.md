# A clock that had been ahead hid a lost boot

Area: logs. Status: fixed.

**Found by** a model testing the logs, with a damage trial.

**How it showed.** A boot was deleted from the middle of a robot's folder, and an export lacked its commands with exit
status 0.

**Cause.** The boots before the gap had later times, so those after it were put first. They then read as a pruned old
disk, followed by a new one.

**Fix.** A boot also names the 32 before the last, and the folder's oldest, which orders the two sides of such a gap.
At first it named only one, and two lost boots in a row were still hidden. Trusting the mark for the order was not
built, since a backup that is copied in brings its own.

**Older boots.** Boots of 0.3.0 name only the last, so a gap before one is the same as a pruned disk and a new one.
An archive's manifest shows such a loss. With none, `verify` says "not known" for both histories, and exits with 3.

**Test.** `LogAt.ALostBootShowsThoughTheClockWasAheadBeforeIt` and
`AnyRunOfLostBootsShowsThoughTheClockWasAheadBeforeIt`, and `ReplacedDisk.AnOlderReleasesLostBootShowsThoughTheClockWasAhead`.

**Cost.** Up to 264 bytes in each recap.
