# A base that acted 0.7 s late lunged every few seconds, and no fault was latched

Area: bases. Status: fixed.

**Found by** a model testing motor bases.

**Showed.** The robot halted as blocked, and its wheels then reached 0.78 m/s under commands of zero. The halt ended by
itself, and it all repeated.

**Cause.** Any motion within 2 s of a blocked start was excused as a bounce.

**Fix.** A bounce is at most 16 cm. A run in the direction that was commanded latches `base_overran` if it is longer, or
if it follows two blocked starts in a row.

**Test.** `FollowingCheck.ABaseThatActsLateIsBlamedForOneLongRunOrTwoShortOnes`.

**Cost.** A person who pushes a robot onward within 3 s of a blocked start must clear a fault. A base that acts over 3 s
late still looks pushed.
