# A printed time named the tick before it

Area: logs. Status: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A time pasted from the CSV into `log at` or `--to` gave the previous tick, 11 times in 11.

**Cause.** Times were printed to the millisecond, and compared to the microsecond.

**Fix.** Readers cut the wall clock to the millisecond as they read it.

**Test.** `LogAt.APrintedTimeNamesItsOwnTick`.

**Cost.** Nothing measurable.
