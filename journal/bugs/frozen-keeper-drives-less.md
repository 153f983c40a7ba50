# A floor on frozen robots' metres was halved for the keeper, with a wrong reason

Area: bases. Status: fixed.

**Found by** a model that reviewed changed tests.

**Showed.** Under a freeze of 35 ms every 0.41 s, two robots drive 1.35 m on keepers, and 1.94 m on bases that obey deadlines. Those are means of 24 seeds.

**Cause.** None is a fault. Each burst is a ramp from rest, so its metres go by the square of its time.

| difference | measured by | metres |
| --- | --- | --- |
| A simulated keeper's first plan comes 0.25 s later, so more of the first turn falls among the freezes. | starting the other base as late | 0.24 |
| The link's 1 ms lets a tenth more freezes cost a tick. | `base_link_ms = 0` | 0.12 |
| Each silence lasts 14 ms longer, since a keeper must report its rest. The lab's other bases show theirs at once. | what is left | 0.24 |

**Fix.** The floor is 1 m again, for the mean of six seeds.

**Test.** `Bases.EachKindKeepsEveryPromiseThroughFreezesAndDrives`.
