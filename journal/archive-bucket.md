# The archive's bucket

Area: logs. Status: current.

## The problem

The archive was one disk, and robots keep seven days. If that disk died, all older records were gone, and refilling the last week over robots' radios took about a week more.

## The design

The disk stays the place that readers use. The bucket holds the same files under the same names, so any S3 client can also copy them out.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| When may a robot delete? | `CONFIRMED` now means that a `HEAD` has just shown the object with the robot's SHA-256. | A note on the disk of what was uploaded would be wrong once the bucket was emptied or renamed. |
| What if the store fails? | A new reply, `NOT_IN_BUCKET`, lets the robot go on sending and forbids deletion. A call waits 4 s at most, and a sweep sends the rest. | A refusal ends the call, so an outage of the store would also keep new incidents off the disk. A robot of 0.5.0 does take the new reply so. |
| Open segments | One goes after 100 s with no new part. | Each part would be 1,000 `PUT`s a second at 20,000 robots, against 33 for sealed segments. Leaving them out would lose the last ten minutes of a robot that was destroyed. |
| Two different files of one name | Both stay, as on the disk. Only a manifest is ever replaced, and nothing is deleted. | |
| The bucket's manifest | It is read, merged and written, and lists only what the bucket has. | A copy of the disk's lists the open segment, so every fetch of a running robot would read as damaged. After a wipe it would also overwrite the history. |
| Wiped, or pruned on purpose? | An empty file that only a finished restore makes. A backup has that file, but its manifest lists less than the bucket's. | The manifest alone: a call that is under way can write the whole manifest back into a wiped folder, which then looks pruned. |
| Robots during a restore | `bucket.restoring` names the files that are coming back, and the archive answers for those. | Otherwise each robot reports a loss, and sends its week again. |
| Packing by site and hour | Not built. | It would save requests, but no object would be a file that readers open, and a deletion would wait for the pack. |
| The client | libcurl's SigV4, and Boost's parsers for XML and INI. | Amazon's SDK asks a metadata address for credentials unless it is told not to. |

A `PUT` is followed by a `HEAD`, since a wrong URL can lead to a server that says yes to everything. The archive has no link to `status`, so each reply says whether the bucket fails, and robots pass that on.

`fetch` bisects each boot with ranged reads of segments' openings. The alternatives were times in each object's metadata, which a copy by another tool loses, and `LastModified`, which says nothing of a backlog.

## Measured

One run each, against SeaweedFS 4.18 on loopback. The store, the archive and the load shared four cores of a busy machine.

| | |
| --- | --- |
| 25 MB/s of sealed segments, as from 20,000 robots, with six read-backs each | 0.94 cores with no bucket, and 1.20 with one |
| restoring 400 robots' 1,694 segments, 1.18 GB | 4.2 s. All files had their sizes, and `verify` passed |
| `fetch` of them all | 9.2 s |
| `fetch` of one robot's minute | 0.05 s |
| libcurl's cost to each start of `leash` | about 8 ms of the processor |

## Wrong guesses

- The 4 s were first a budget for the whole call. The load's robots never hang up, as those of 0.5.0 with a backlog do not, and 1,499 replies said `NOT_IN_BUCKET`. With the budget renewed every 20 s, 224 did.
- A clip that was only on the archive's disk first counted as held, so a recording could push it off the robot.

A tester who had not written it then found these on real processes. Each is mended. Two runs of 130 s of random kills, wipes, backups, pauses and a flaky store had lost none of 300 files.

| what happened | the rule now |
| --- | --- |
| A disk was restored from a backup of the running boot. The robot's next part widened the manifest over the gap, which was then never filled. | A segment that follows a held one of its boot is lost, and not pruned. |
| `verify` passed with a whole robot missing, after a killed fetch or a failed listing. | A folder is marked as soon as its parent's listing names it, and a fetch marks its own top folder. |
| SeaweedFS takes a backslash for a slash, so a robot named `x\..\..\c2\other` was filed under another customer. | Keys escape it. |
| A store that was put back to an earlier state went unnoticed for a day. | All folders are swept when the store comes back, and one is when its manifest there has a gap. |
| A restore onto a disk smaller than the bucket never ended, and refilled whatever the operator freed. | It ends with a warning. The folder then reads as pruned. |
| One damaged manifest blocked all of a robot's sound segments. | It counts as empty, with a warning. A fetch exits with 2. |
| At 30 ms a request, a span among 151 boots took 10 to 21 s, and 200 small robots 23 s. | The manifest's times rule out later boots, and eight robots go at once. |

## Limits

- A robot still deletes clips at `clips_mb`, whether or not the bucket has them. Status counts those.
- Each start, and each day, lists every folder, eight at a time. A year of one robot is 53 pages. After a wipe of a large, old archive, robots whose folder has not been listed yet send their own copies again.
- A deletion trusts the store's word for the bytes. A restore or a fetch checks them.
- No store but SeaweedFS has been tried.
