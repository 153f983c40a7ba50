# Status said things that it had not measured

Area: status. Status: fixed.

**Found by** models using 0.4.0 as new users, and trying its pages in a browser.

**Cause.** In each case the words came from the absence of a finding, or from a flag that meant something near.

| it said | the truth | now |
| --- | --- | --- |
| "Well. 0 robots" | The path dropped marked packets, or all had signed off with tasks | `unknown`; `tasks_dropped` |
| "Nothing has failed", add servers | The model went from 100 to 400 ms | `model_slowed`, against each server's own best |
| The pool is short | A CPU quota had made the server offer 1 of 16 slots | `slots_withheld`. Offers give the configured number |
| "400 robots take turns" | All drove, or all were held. The flag rose when a driving robot asked for its next turn, and was kept for 10 s | Short needs a robot that stands for a slot |
| `relay_short_of_slots` 0, and no `fleet_servers_wanted` | No servers, and 40 robots waiting | 1 and 1 |
| "malformed, or over its max_speed" | The plans ended before they arrived | "too short", with both times |
| "Well", above "Robots in trouble: 30" | One old stall | Missed ticks are a note. A scene's every round checks that trouble has a finding |
| Nothing | 59 robots were under a limit | A note, with its owner |
| "draining, or without servers" | The relay was cut off from everyone | `relay_cut_off` |
| 0 calls in the last minute, and a hint at the `http` key | A relay had died | Calls come with their ages, and the watcher keeps them. The hint is only for a relay that has never answered |
| `relay_load` printed zeros | Its relay was not running | It fails |
| `relays:steering:50%` struck 14 of 98 relays | Robots had piled up on one, and any with under a quarter of its robots passed for a reserve | The mean load is the measure |

**Test.** `Aim.*`, `Verdict.*`, `Figure.*`, `Cluster.*`, `tests/real/status` and `tests/ops/pages_test.py`.

**Cost.** None in metres.
