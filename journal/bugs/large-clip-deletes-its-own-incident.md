# A large clip deleted its own incident

Area: logs. Status: fixed.

**Found by** a model testing the log and its tools.

**How it showed.** With `clips_mb = 8`, only frames from 3.7 to 9.9 s after a mark were left, and the robot said
nothing.

**Cause.** Each new file pushed out the oldest, also those of the clip that was being written.

**Fix.** The frames before an incident take half of `clips_mb` at most. The clip ends, with a warning, where another
file would push out the file of its last incident.

**Test.** `Clips.OneThatOutgrowsTheShelfKeepsTheFramesNearestItsIncident`.
