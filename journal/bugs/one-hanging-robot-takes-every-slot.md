# One robot whose frames hang the model takes every slot

Area: pacing. Status: fixed.

**Found by** a model testing pools.

**How it showed.** One robot's frames began to hang the model for 9 s. Within 1.2 s it held all six slots, and the other robots stood until those calls ended.

**Cause.** A call counts as hung only 100 ms past its budget, and the robot's breaker needs four. Until then the robot sends a call each 0.2 s.

**Fix.** A robot whose call runs long gets [one call at a time](../strikes.md), and is barred if that hangs too. [An earlier attempt](../paths/first-overdue-call-ends-turn.patch), for a2b1f16b, ended the turn of a robot that alone had overdue calls.

| its turn ends at | six slots | four slots |
| --- | --- | --- |
| its second overdue call | the others stood, in 3 runs of 3 | not run |
| its first | they drove on, with one slot left | they stood, in 3 runs of 3 |

Four calls have left before the first is overdue. So that only moves the edge, and it would cut a sound robot's turn at a slow tail.

**Test.** `Strikes/BadTask.StrikesTwoGpusAndIsNamedWhileTheOthersDriveOn/WideModels`.
