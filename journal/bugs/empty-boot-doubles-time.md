# A start that wrote nothing made `log at` invent a repeated time

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** One moment got two answers, and `--image` failed.

**Cause.** A killed boot's possible rest was cut short only by the very next boot, which had no time.

**Fix.** The next boot that has a time cuts it short. The clock is blamed only if two boots both have records of that
time. A boot that cannot be read is named, unless a later one vouches that it was empty.

**Test.** `LogAt.ABootThatLeftNothingDoublesNoTime` and `LogAt.ABootThatWasWipedIsNotTakenForRest`.

**Cost.** Nothing measurable.
