# A fleet stands for 7 to 14 s after a spell of heavy loss

Area: radio. Status: fixed.

**Found by** the outside check's `long-outages`. After 7 s of 60% loss, forty robots on an ample pool had a plan for under a fifth of the time.
Release 0.4.0 was at 81% in the second second.

**Cause.** Resent parts delay a frame as a queue does. The relay took that for a jam, and cut the cell's capacity to the few frames that
crossed: a twentieth of the load. The capacity then grew by a share each second, and two turns gave few frames to judge by.

**Fix.** A `Resource` remembers the load that crossed with no queue. While its capacity is under half of that, each frame is judged at once, and a
quick one restores that load. A jam that ends within 1.5 s of the cut may have been real, so the next try is two fifths smaller. A paced line is left out,
since its short queue drops what does not fit.

| rule | share with a plan in the second second, on the worst of 12 spells |
| --- | --- |
| every try makes the next smaller, and two frames decide | 12%. Lucky frames used up the tries during a 20 s spell. |
| a try after a long dip is free | 34% |
| **that, and one frame decides** | **68%** |

On 12 other seeds, the worst went from 15% to 78%. With named cells it went from 18% to 48%, and that fleet still takes about 8 s to its full pace.
Measured loss was not used to tell the cases apart, because an overflowing queue loses packets too.

**Test.** `Airtime.AFleetDrivesAgainSoonAfterASpellOfHeavyLoss`.
