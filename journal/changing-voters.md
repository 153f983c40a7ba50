# Each change of an estate's voters retires one for good

Area: orders. Status: current.

## The problem

An estate grew from two voters to six, which confirmed a hold. The first two were restored from before the change, beside a server with no notes, while the other four were out of reach.
A robot that had been off drove 5.6 m under the hold. [An earlier fix](bugs/hubs-on-an-old-list-of-voters.md) spreads news of the later list, but here no node in reach has that news.

## No rule in a node can close it

Take two runs that are the same until all nodes stop at the time T, with the list L.

- **A power cut.** The voters of L, a server and a robot start again at the time U. Nothing else happened.
- **A restore.** The list is changed, and new voters confirm a hold while the robot is off. The voters of L and the server get back their disks of the time T, and start at U, with the robot. No other hub is in reach.

At U each of these nodes has the same disk and the same clock in both runs, and from then on each hears the same packets. So each does the same in both. In the first run the robot must drive with no operator's help, so it drives in the second.
A new server in place of the restored one changes nothing, since the first run may have a new server too.

The argument uses nothing of Leash but that a list can change, that a whole disk can be restored, and that a power cut mends itself. So the second run has to be made impossible, by one of three steps.

| when | step | can Leash demand it? |
| --- | --- | --- |
| At each start after all voters were down | An operator says that the list is the newest | Yes, but then a power cut no longer mends itself |
| At a restore | Install the newest `estate.toml` | No: by the argument above, a hub cannot tell that it was restored. The manual asked for this, and nothing checked |
| At the change | See to it that the voters of L never all run again | Yes. The office knows both lists, and has time to read a refusal |

## The rule

Hubs that have all just started steer only once they hear **every** voter of their list. So one missing voter makes an earlier list useless, whatever the other disks hold.

1. `leash keys estate` refuses a change that drops no voter, even with `--force`.
2. The keyring keeps each dropped address in `retired_hubs`, and the command refuses to list one again.
3. `leash relay` refuses to start at a retired address. So that hub cannot stay in service as no voter, and be restored with the rest.

Each earlier list thus has an address at which no hub is in service. Every hub that is in service, and every server and robot, may be restored from any backup. As before, one voter's disk must keep the order.
A hub sends its tallies only over links that it dialled, so the retired hub's disk gives no echo from a machine that the old address does not reach.

spec/voters.pml has four hubs, any first list, any two changes, and any restore to any list that a hub has had, with no news between lists. It passes in 347,660 states.
`NO_DROP` is the flaw as it was found. `NO_BAR` and `NO_REFUSAL` show that rules 2 and 3 are needed, and `NO_ALL` that the rule rests on hearing every voter.

The test in tests/real/hubs/test_voters.py keeps as many hubs as Leash allows, and then restores all old ones that are in service. Its robot drove 2.6 m in 6 s without the rule, and stands with it.

## What it costs

Only growth is dearer, by one new machine and address: replacing a voter or shrinking already dropped one. Robots whose `relays` name the retired address have one address fewer to start from.
An estate of one hub can grow only by moving that hub, which changes every robot's config. No packet and no simulated run changes.

## What is left to the operator

Leash cannot erase a backup. The hold is still missed if somebody brings the retired hub back at its old address from an old disk, restores all other voters of that list too, and no node in reach knows of the change.
Giving the same machine another port or name passes the check, and is not retiring it, since its backup has the old ones. A hub that runs on through a change while it is cut off also misses holds.

## What lost

| option | why |
| --- | --- |
| Never change the list | It needs no operator and less code. But an estate that began with two hubs could reach three zones only with new keys for every robot |
| Notice a restore by a file's inode or birth time | It catches `cp`, and so the script, but no snapshot of a disk. An empty disk looks like a first start |
| Refuse a disk that has been off for too long | A restore within that time passes, and a longer power cut needs an operator |
| A server with no notes vouches for nothing | A restored server has notes, and an estate's first server has none |
| Robots remember the list | It misses the robot that was off, and that is the only one at risk: the others have the hold |
| A joint quorum of both lists | All disks of the old list are restored, so their saves are gone |
| A flag by which the operator says that the backups are deleted | It checks nothing, and leaves every old hub in service |

A site's own relays have the same limit, since their members grow with no command that could refuse. [The known issues](../docs/known-issues.md) list those cases.
