# `leash capacity` read 17% low for pinned groups

Area: lab. Status: fixed.

**Found by** a model testing status, metrics and capacity.

**Showed.** For ten groups with a version each, it gave 2,049 m where the whole fleet drove 2,470.

**Cause.** The sample kept 80 slots in all, so each version's pool had 8, and small pools idle more.

**Fix.** It keeps 80 for each pinned version. A reload or a spell of failures now makes a scenario unsteady, so that it
is simulated for up to 600 s. A fault of relays still strikes too much of the sample of a fleet that several relays
steer. That is not corrected, but a remark says so.

**Test.** `Sample.KeepsEnoughSlotsForEachPinnedVersion`.

**Cost.** Such an answer takes longer.
