# `--stops` left out a stop within its window

Area: logs. Status: fixed.

**Found by** a model testing the logs. `--to` was 50 ms after the wheels came to rest.

**Cause.** Rows were chosen by the time of the record, which comes later than the stop.

**Fix.** The export reads on, and chooses by the lease's end.

**Test.** `Folders.AStopIsInTheWindowOfItsLeasesEnd`.
