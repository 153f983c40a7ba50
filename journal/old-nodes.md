# Which old nodes must work

Area: releases. Status: current.

Each release had kept its peers of the last two working. By 0.5.0 that had left branches in about 45 files, and most hid a second meaning in
an absent field: a robot with no start margin could not log a slowing, a server with no path let no call wait, and a robot with no mark knew no orders.
Only hand-made peers in tests reached them, and each change to pacing or orders had to carry them along.

The rule is now: nodes of the last release, 505061d9, work beside new ones in any mix. Stored files of every release still open.

## Refusing older nodes

| option | verdict |
| --- | --- |
| Delete the branches, and refuse nothing | A robot of 0.4.0 would log a slowed plan as the model's own, and a relay of 0.4.0 would steer through a hold. |
| **Stop offering 0.4.0's protocol name, `leash/3`** | Built. The existing warning names the node. 505061d9 offers both names, so it needs no change. |
| A new name, `leash/5`, to shut out the preview b9fe3438 too | 505061d9 and b9fe3438 shake hands alike, so it would shut out both. |
| Refuse by the build's name in heartbeats | Any commit between the two calls itself 0.5.0, and a hash has no order. |

So b9fe3438 still connects. What trusted it is gone: its relay's word no longer lets another relay steer, and its copy of an order no longer
counts as saved. What distrusts it stays, as missing evidence. Its robot gets no plans under an area's order, and `leash order` names that robot or relay as too old.
A robot that sends no mark of orders is now simply one that has not confirmed them, so the model in `spec/orders.pml` lost a case.

## What stays, and why

| thing | reason |
| --- | --- |
| `optional` on `Offer.path_us`, `Profile.start_margin_us`, `ModelVersion.excused` and `OrderMark.was_sure` | 505061d9 reads their absence as an older peer, so a zero must still be sent. `follows_places` went, since 505061d9 only wrote it. |
| `log/read/old_formats`, old notes on keys and restraints, and `tests/release-*` | They read stored files. |
| Closing old logs to other users | A restored backup may have such files. |
| `leash log export --mcap` | It looked like a leftover beside `--rosbag`, but the manual of 505061d9 offers it. |
| The marker files `held`, `speed_limit=` and `stopped.` | They are 505061d9's stored form, not only 0.4.0's. |

A robot's link to its archive has no protocol name, so an older archive is not refused. The checklist has it upgraded first.

## A wrong guess

`tests/release-0.5.0` was taken to hold the files of 505061d9. They were the preview's, which had the same version number. They had no
list of members, saved pin, clip budget or fleet manager's messages. They are now `tests/release-b9fe3438`, and 505061d9's programs made the new folder.

Seeded reports were expected to stay the same, and did not: `failover` drove 6,977 m, and had driven 6,944. There were two causes.
Each offer is three bytes shorter without `follows_places`. And the test for a robot of 0.4.0, that it names no primary, also caught a new robot whose frame
had overtaken its first heartbeat to its primary. Echoing that frame at once made two trials of `tools/checks/search` fail, so that rule is back.
Why so small a change cost seed 10 of `batching` 5% or more of its metres was not traced. With the three bytes put back too, 35 of 35 reports were the same as before.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Going back

`bench/upgrade.py OLD_BUILD build --back` upgrades a driving site of 0.5.0 on one machine while a hold stands, rolls it back, and checks its logs.
