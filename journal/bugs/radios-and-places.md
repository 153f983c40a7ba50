# The lab's radios and places misjudged some runs

Area: lab. Status: fixed.

**Found by** a model that read the equipment against its specification, and then ran it.

| fault | what followed | fix | test |
| --- | --- | --- | --- |
| Heartbeats and offers carry the build's name, whose length differs between commits and in a changed tree | On a radio, a line or a `[network]`, one seed gave other figures for the same logic: 6.80 and 3.74 m per server-second. | The simulator's port puts a fixed name in those messages. | `EveryBuildsMessagesAreTheSameInTheSimulator` |
| A robot whose place has no relays was given those of a place that keeps its servers | Servers with `shares_servers = false` drove another place's robots. | Such a robot is not given those relays. | `ServersThatAreNotSharedServeNoRobotOfAnotherPlace` |
| `relays:steering` compared each relay with those of the whole region | No relay of a small site was struck. | Each relay is compared with those of its place. | `AFaultOfTheSteeringRelaysStrikesASmallPlaceToo` |
| Bytes are counted as a frame's by their message's size | With a 50 kB goal on short trips, `unused_frame_share` was 0.59, against 0.02 with none. | One copy of each served trip's goal is taken out, which leaves 0.06. Headers and repeats of goals still count: 0.26 at 100 kB. | `AGoalImageIsNoUnusedFrame` |
| A carrier that read a burst late moved the burst's time up, and judged the delivery by the new time | A backlog in the carrier's own socket did not count towards the caveat. Stalls of a lightly loaded carrier mostly did: 21.3% late, and now 22.6%. | A burst that is read over 5 ms after its time counts as late. | `ABurstThatIsTakenAfterItsTimeIsSaidToBeLate` |
| A carrier starts afresh under `--rejoin` | Its figures covered only its second life, with no word of that. | The report has a caveat. | none |
| `radio_down` every 10 µs on 100,000 cells | The simulator seemed to hang. | `every_s` under 0.1 is refused. | `AnErrorGivesFileLineKeyAndMend` |

Giving nodes their build's name through their configs was passed over, so that the logic under measurement stays untouched. A new message that
carries the name must be added to `with_simulated_build`.
