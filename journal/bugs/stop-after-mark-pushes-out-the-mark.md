# A second incident pushed out the first

Area: logs. Status: fixed.

**Found by** a model testing the fixes to clips.

**Showed.** In a clip that outgrew `clips_mb`, a stop 2 s after a mark cost every frame from before the mark.

**Cause.** The bytes that must stay were counted from the last incident.

**Fix.** They are counted from the clip's start.

**Test.** `Clips.AStopJustAfterAMarkDoesNotPushOutTheMark`.
