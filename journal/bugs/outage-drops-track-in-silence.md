# Readers passed a time whose track and marks were dropped

Area: logs. Status: fixed.

**Found by** a model testing the logs. A robot was pushed 2 m during its disk's outage. `--track` had no pose, and exited with 0.

**Cause.** The robot dropped track with no trace, and only `at` heeded `unlisted_since`.

**Fix.** Track is thinned out as other records are. Each reader says which kinds of record it needs, and a stretch without those is not known. `verify` needs none of them.

**Test.** `Folders.TheTrackAndTheMarksThatAnOutageDroppedAreNotKnown`.
