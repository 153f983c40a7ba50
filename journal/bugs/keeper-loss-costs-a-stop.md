# One lost frame cost a robot on a keeper a full stop, and a slow link went unnamed

Area: bases. Status: fixed.

**Found by** the keeper's author, and measured by a model that ported the keeper to a pretend controller on UDP.

**Cause.** A command that is not confirmed within its tick ends the lease. The keeper said each answer twice, but the board sent each command once.

**Fix.** On a serial line or UDP the board writes each command twice, back to back. The keeper ignores the copy. Both carry the same deadlines, and
a command still counts only on the keeper's word, so P1 and P5 stand as they were.

Mean m/s over 40 s with real processes, on plans of 0.9 m/s, with frames lost at random each way. Each figure is one robot.

| loss | before | after |
| --- | --- | --- |
| none | 0.90 | 0.90 |
| 1% | 0.72, 0.70 | 0.90, 0.89 |
| 5% | 0.23 | 0.81 |

| passed over | why |
| --- | --- |
| Sending again only when no answer comes | It would outlast a burst of noise, which can take both copies. But it needs a second wake of the tick thread in each tick. Not measured. |
| A later report that confirms an earlier command | The guard must know by the next tick. Driving on in doubt leaves the log unable to say which command held. |
| Answering the copy too | At 115,200 baud the extra report would hold the line when the answer to a stalled command is due. |
| Copies on CAN | The bus repeats a damaged piece by itself, and two commands would fill Linux's queue of ten. |

**The slow link.** A stall of 12 ms costs no tick only if the round trip is 8 ms or less, yet the console spoke only above 12 ms, and only after a loss.
It now names a link once 50 more answers were slow than quick. It does not halt, since such a link moves no robot wrongly. Rates from 80,000 baud
were also accepted, against the manual's 115,200.

**Tests.** `test_a_command_whose_frame_is_lost_is_still_taken`, `test_a_link_that_leaves_no_room_for_a_stall_is_named`.

**Cost.** Commands fill 31% of a line of 115,200 baud, in place of 16%.
