# Drawn fleets that recovered too slowly

Area: pacing. Status: open.

**Found by** the simulator's search, and the outside check. Each had a cause of its own.

| seed | showed | cause | fix, and test |
| --- | --- | --- | --- |
| 830644 | No robot drove after a slow spell, beside eight mended servers. | The only server that seemed quick was stuck in a call. Robots had turns on it, and probes are copies of frames that get a slot, so none were sent. | A server that has had no room for a second leaves its tier until it has. `Recovery.OtherServersAreProbedWhileTheOnlyQuickOneIsStuck`, `BadCanary.WhoseFewSlotsAllHangIsLeft` |
| 830083 | Two robots took turns on a server that could batch both. | A robot's need for slots was worked out anew when a call's time changed. Where rows cost little, a larger batch changes the need and not the time. | A new batch size renews it within a second. `SchedulerTest.ATurnNeedsFewerSlotsSoonAfterItsTiersBatchesHaveGrown` |
| 880096 | A relay never came back from `slow_cpu`. | The simulator's: work that was begun under the fault kept its slow price, here for over 20 s past the fault's end. | What is left takes the new pace. `Sim.ASlowProcessorsWorkQuickensWhenItsFaultEnds` |
| 910118, 910861 | A server kept too few slots. | [A slow spell looked like a queue.](slow-spell-narrows-server.md) | |
| 910845, 7710128, 7720280, 3300038, 3300324 | Few robots drove within 2 s of a relay's overload. | [The relay's own queue outlasted it](../overload.md#one-pressure-and-the-end-of-an-overload), and passed for the paths' and the radio's. | `Overload.AllRobotsDriveASecondAfterItEnds` |
| 3300553 | One robot of 16 drove for 6 s after the whole pool had been slow. | Calls that are given up make a server seem only just too slow. One hopeless turn then booked the whole pool, which left no spare slot for probes, and no other robot sent frames. | While most servers' last calls were given up, probes need no budget, robots in line send frames for them, and one good answer has all probed. Fresh ticks 2 s after the fault rose from 33 to 89%. `Recovery.APoolThatWasFarTooSlowIsSoonAllInUse` |
| 3310694 | Six robots had one turn between them, for seconds. | Two relays shared one server of four slots. Whichever held all four could spare the last, and so lost all four at once, back and forth. | One round of lending takes at most half of a relay's slots. `SmallPools.TwoRelaysShareOneWideServer` |
| 7710419 | One robot of 14 drove, beside two idle slots of five. | The head of the line needed three slots, and nobody behind it could take the other two. | Turns of under half its size get what its whole turns leave over. That fleet drives 22% further, with the same waits. `TurnsTest.SmallTurnsOvertakeOnlyForTheSlotsThatLargeOnesLeaveOver` |
| 208 | Two robots took turns on a slot that could carry both. | `ride = "auto"` chose a smooth ride for most of the robots, and most of two is one. | Only whole robots count. Over 100 seeds, the last 5 s were under 70% fresh once, where it was four times. The ride still flaps while one robot parks. |
| 881163 | One robot of five drove for 3 s after a server had mended. | The server had four of the five slots, but the fifth was in use, so it was probed only every 3 s. | While half of a short pool is out, wrong servers are probed every 0.7 s. `Recovery.AWrongServerThatIsMostOfThePoolIsProbedOften` |
| 960004 | One of two robots stood. | [Its trials found no slot.](missed-trials-bench-robot.md) | |

None of these has a measured cost. For 830644, probing with the frames that waited came first. That left its sibling: robots
whose pin had all of its slots in calls that hung stood for 10 s beside an idle fallback, since too few calls had failed.

## Still open

| seed | showed | cause |
| --- | --- | --- |
| 830083 | It passed with the fix above, and fails again: its two robots take turns. | Each time that the server suspends its batches, frames wait, and the share of its slots that turns may book falls to 0.6. Then only one turn fits. One robot fills no batch, so its calls cost twice what was booked, frames still wait, and the share stays down. No mend was tried: it needs bookings that know how full batches will be. |
| 3300091 | "Lasting slowness" on two slots. | No fault lasts. Two of six robots each need both slots to join their leases, and after the fault both are overdue. A turn on fewer slots would never make its metre. Without faults, the same 10 s come after a minute. |
| 7710573 | A server gave wrong plans for 18 s, and 10 s later the fleet had half its pace. | The model's answers have changed, so its batches are rightly proved anew, in 6 s. The relay then takes 4 s to choose the larger size. |
| 3320821 | One of 30 robots stood for over 5 s, on a pool that could carry all roughly. | No fault lasts. `ride = "auto"` lets a quarter of the robots wait so that the rest ride smoothly, and the search does not allow for that. |
| 3320867, 3320981 | Half of the usual pace, 7 to 12 s after the last fault. | The server had restarted, or had never yet had good frames, so its batches were still being proved. A cold start is as slow. For the same reason, a fleet that batches has only two thirds of its pace 5 s after half of its servers return. |
| 3310571 | Four of 30 robots drove 2.5 s after a spell of 311 ms of delay. | The airtime took the delay for a jam, and cut its room to under one robot's need. From there it only doubles each second. |
| 871075 | Neither robot drove after two slow spells. | The search's own. The spells overlap, so the model is 582 times slower, and takes 20 s to give up a call. All four slots were in such calls until 13 s after the last fault. |
| 910392 | "Lasting slowness" on one slot. | No fault lasts. One robot of 13 needs six times the slot time of the rest, and its turn fell in the last five seconds. |
| 41000170, of the outside check | The first plan came 3.2 s after the last fault, against 2. | The only slot's model, whose times spread widely, was late five times in a row. Those calls alone took 2.3 s. The slot also idled for 0.6 s, while its server was suspect. |

**Also open.** The outside check's mixed fleet 73190051 took 4.1 s to drive again, against 2. A model that ran that check found it.
A fifth of its calls are very slow, and all three of its slots were in the first trial of a batch size, for 4, 7 and 13 s. Such a trial is never
given up, since the model may be compiling. That seed now passes, but only by chance. Over 40 seeds of the fleet, 0.3.0 fails once, also by
4.1 s, and this release never. No mend was tried, since a deadline would cut off models that do compile.
That is mended: see [one-breaker.md](../one-breaker.md#the-known-bugs).

Of the search's seeds 7000 to 8199, four fail, and none has been traced. 7401 and 7622 failed at 4d5679c too. 7110 and 7336 passed there, but over
24 seeds of each of those fleets, both builds recover about as soon.

Since the search draws bases and holds, a seed gives another fleet. Seeds 7110, 7336, 7401, 7622 and 830083 then passed, which mends nothing:
their fleets can still be had from `leash sim --replay` at 789b00b. The script has seeds that fail now. So do 9070, and 882180 for `useless-servers`.

## 3,000 new seeds

Seeds 41000000 to 41002999 were run at b9fe3438, and 23 of their 5,250 trials failed.

| seeds, less 41000000 | showed | cause |
| --- | --- | --- |
| 64, 540, 1849, 2039, 2474, 2569, 2735 | A command did not follow from its plan. | The audit's rounding, on a slowed plan's tight curve. The first two were traced, and all pass since it was mended. |
| 1848 | A hold was ignored. | The judge's. The hold was lifted 53 µs into a tick, before that tick's command. |
| 334 | Two of five robots drove 2 s after a spell of delay. | As for 3310571. |
| 395 | Pinned robots stood for 2 s after their 65 servers had mended. | The servers had been slow from the start. One that was never of use is probed once in 12 calls' time, here 5.6 s. |
| 137, 1697, 2794 | Lasting slowness. | Not traced. |
| 896, 2272 | Robots whose limits the model exceeds cost the rest 13%. | Not traced. |
| 1528, 1752, 1816, 2392, 2488, 2616, 2808, 2904 | Allowing batches cost 7 to 28%. | Not traced. The three that were read have one to seven slots, as for [trials of unused batches](trials-of-unused-batches.md). |

Three mends were tried, and none was kept.

- **Undo a jam.** Once frames no longer queued, the room went straight back to what had crossed before. That passed 334, but not 3310571, whose delay came before any load.
  It would also jam a radio whose rate has really fallen once more.
- **Probe more often while robots lack servers.** In 395, five robots drove in time, where it had been three. That still fails.
- **Prove a restarted server's batches sooner.** In `scenarios/batching.toml`, half of the servers were killed for 10 s. The table has the fleet's speed in m/s on one seed, where it settles at about 220.

| seconds after their return | 5 | 7 | 9 | 11 |
| --- | --- | --- | --- | --- |
| as it is | 144 | 186 | 198 | 194 |
| servers join at once if the pool is short | 145 | 163 | 171 | 191 |
| that, and trials follow each other with no pause | 137 | 170 | 197 | 214 |
| four real frames before the last trial, and not 16 | 154 | 181 | 187 | 205 |
| the sound servers' bookings are not cut meanwhile | 119 | 155 | 220 | 211 |
| that, with the first two | 111 | 206 | 202 | 222 |

Proving 15 sizes takes this model 3.4 s of calls, and a robot then needs about 1 s for a plan and its speed. So 90% after 5 s leaves 0.6 s for all else, unless sizes go unproved.

## Two that an earlier prototype of the blend seemed to cause

Seeds 636 and 821 of 0.4.0's search showed lasting slowness with that prototype. Each fleet was then run on 40 seeds, with and without its faults.
The ratio of its last five seconds' driving, which must be 0.6, does not depend on [the blend](../blend-and-renewal.md).

| fleet | mean ratio, before and after | cause |
| --- | --- | --- |
| 636 | 0.62, 0.60 | Its rows cost nothing, so its pace grows with its batches for over 45 s. The faults set that growth back: 13 s after them, plans drive 13% of the ticks, and 13 s after a cold start, 17%. With no batches the ratio is 1.05. These runs still had the known row. |
| 821 | 1.23, 1.22 | No fault lasts. One of its three robots gets far less from a call than the others, and its turn can fill the last five seconds. So about one seed in six fails. |

## Saved fleets

Each fleet that has failed is now a file, so new draws cannot lose it. Those that pass are in `tests/search/saved`, and the rest in `tests/known-bugs/relay/fleets`.
The counts are of the fleet's own seed and seeds 1 to 7.

| fleet | fails | cause |
| --- | --- | --- |
| 7310162, 7310247, 41000395 | 8, 3, 7 | A server that was never of use is probed once in 12 of its slow calls, here up to 19 s, even on a short pool. No new mend was built. One must keep `useless-servers`' tenth of their time. |
| 610535, 7710573 | 8, 7 | Batches are proved anew, and have 1 to 3 rows of 16 ten seconds later. |
| 3300091, 3320821, 7710419 | 1 each | As above. |
| 7311043, 41002794 | 2, 1 | Not traced. |

When fleets with radios and places were first asked to recover, 67 of 600 failed. Of those, 22 were the new judge's: it had to allow for a radio's `rejoin_s`, and for fleets that take turns with no fault.
Four fixes, to [the line](line-jitter-stops-site.md), [a passing delay](passing-delay-keeps-cell-narrow.md), [`uplink = "all"`](every-frame-leaves-one-turn.md) and
[goal images](long-round-trip-stalls-goal.md), in their first form, left 19 of the 67 failing. These were read:

| radio fleet | what it shows |
| --- | --- |
| 8, 42, 286, 403, 408, 425 | A frame takes 20 to 280 ms of a cell's air. Turns that start together jam it for seconds. |
| 134, 347 | The only slot is shared between sites, and one site has none of it for seconds. |
| 479 | The servers' line has a queue of 5 ms, so it drops requests and shows no delay. Nothing limits the load. |

## Seeds 9120001 to 9123000

27 of 5,250 trials failed: 23 with radios, and four comparisons. None has been traced, and all are in `tests/known-bugs/relay/fleets`.
The first 2,192 seeds ran just before two small changes: to how a robot's rate is first estimated, and to the judge of lifted and lasting orders. The rest ran after both.
A part rerun with the first change failed four radio fleets that had passed, which are saved too, and passed several that had failed.

## Seeds 9410001 to 9413000

On the release's source, 46 of 5,250 trials failed: [the manual](../../docs/scenarios.md#the-search) has the counts. No promise broke. Only the `recovery` fleets were read.
All are in `tests/known-bugs/relay/fleets/untraced`, which the script leaves out to save time. `build/tests/search/retrial FILE own` judges one.
Eight are plain `recovery` fleets, where the earlier seeds had none. All eight also fail on 505061d9, and six before ac55e2e6.

| fleet | fails, of seeds 1 to 8 | cause |
| --- | --- | --- |
| 9411898, 9412884 | 6, 7 | Batches are proved anew after a restart or wrong plans, as for 610535. With `batch = 1`, both pass on eight seeds. |
| 9410026 | 8 | The only relay had been 280 times slower. Plans drove 26% of the ticks in the third second after that, and 85% in the fourth. |
| 9410277, 9410451, 9411483, 9412683, 9412912 | 0, 0, 1, 1, 1 | Not traced, and mostly the luck of one seed. |
