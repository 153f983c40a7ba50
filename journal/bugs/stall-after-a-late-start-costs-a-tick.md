# A short stall costs a tick when a plan starts soon after a freeze

Area: bases. Status: open.

**Found by** the outside check's stalled fleet 7074, on a base that only knows a timeout. That seed now passes by chance.
`tests/known-bugs/run library/stall-after` shows the bug with the same limits and more stalls.

| tick | what happened in fleet 7074 |
| --- | --- |
| 52 | The board froze for 38.5 ms. |
| 53 to 56 | The brake ran 17.7 ms late, with no quarters left to shorten a step. |
| 57 | A new plan started, after a wait of 17.3 ms. A stall of 11.8 ms then cost the tick. |
| 58, 59 | The robot braked to rest, within P3. |

**Cause.** `Pacer::has_time_to_start` lets a plan start however long its first step must wait, if the frame stays fresh. So the plan
inherits the stop's delay. In the script's fleet, a stall of 3.1 ms was enough.

**This breaks P4,** by which a stall of 12 ms costs no tick. It was first put down to the assumption about
[stalls within one stop](../../docs/promises.md#what-they-assume). That excuses a brake that is late because P3 leaves it no room.
But the lost tick was a new lease's first, and P3 does not need a plan to start.

**No mend was tried.** Refusing such a start would keep the delay within the stop, where the assumption applies. It would not save the tick,
since the brake's step is as late.
