# The archive

Area: logs. Status: current.

## The problem

A robot writes 25 to 40 MB a day and halts when its disk is full, so something must delete records.
Deleting is the one step that cannot be undone, and either side can lose power in the middle of it.

## The way off the robot

These were weighed, and only the last was built.

| option | against it |
| --- | --- |
| through the relays | they would need resending, disk or a queue, and their design is to have none |
| rsync over SSH | a second set of keys to issue and revoke, and its success does not say "synced and read back" |
| an object store | the same keys, and a service that many sites lack |
| TCP with TLS-PSK from the node key | a small protocol of our own: an offer, pieces, and four replies |

The cipher suite is pinned to one with no certificates. A TLS client that also offers certificate
suites and checks none would shake hands with a stranger, who could then confirm and so delete.

A broken transfer starts again. A segment is about 300 kB, five seconds at the default rate, so
resuming would add state to get wrong and save little.

## No memory of what was confirmed

A list of confirmed segments on the robot would be one more file to keep true through power cuts, and
would be wrong if the archive lost its disk. The robot keeps none: it offers the SHA-256 again just
before each deletion. With `keep_days` as well, that would mean hashing a month of logs at each start,
so a cheaper question, by name and size, decides only whether to send.

We assumed that a sealed segment never changes. It can: a killed robot's last write may be unsynced,
be copied from the cache, and then be lost to a power cut. Refusing the second version would block
deletion for ever, and replacing the first would let a stolen key rewrite history. Both are kept.

## Days are days of running

By the wall clock, a board that boots in 1970 and then sets its time has made its newest records 56
years old, and one bad step forward would delete them all. File times have the same fault. Ticks
cannot jump, so a segment's age is the running time logged after it. That errs only toward keeping,
and makes the disk needed exactly days times bytes a day.

The two newest segments stay, because the writer numbers on from the newest and may remove that one
again after a failure. With one kept, the folder could be empty and the numbers restart.

## Evidence

The tests fail each call to either disk in turn, tear what is unsynced on both, and lose each reply in
turn. `bench/power_cut` does the same to real ext4 images, 200 times on each side: in two runs, all
55,611 and 55,632 driven ticks were in what was left.

| sync taken out | caught by |
| --- | --- |
| the log writer's | `power_cut` |
| the folder's, after a rename | `power_cut` |
| the archive's, of the segment | the simulated disk only |

The last survived on real ext4, most likely because closing the file starts its writeback and the
folder's sync then waits for it. A real file system is kinder than its contract, so the simulated disk
is the test that CI runs.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### How copies are kept safe

Every 10 to 30 s, a robot sends what it has written since. So the archive has the newest records within a minute, while the robot can reach it. A backlog goes
oldest first, in turns of 10 s between those, and `verify` reports the gap until it is filled. Clips follow the records, and never hold those up for over 20 s. If a copy fails, both ends say why, and the robot tries again.
Status warns of a robot whose archive has lacked records for three minutes, and notes clips that were deleted before the archive had them.

- **Losses.** At each call, a robot asks for its newest sealed segment. At its start, with each new segment and at its exit, the robot compares the sizes
  of all its segments and clips with the archive's. Except at the exit, the archive also reads back five segments and one clip. If the archive has lost
  or damaged a file, the robot warns, and sends that file again. After the loss of a segment, the archive reads back every file.
- **Damage.** The archive keeps a damaged segment, with a warning. It also keeps a second, different segment or clip of one name. Readers take each record
  or frame from a file that has it intact.

The copy is background traffic (CS1), and keeps to `archive_kb_s` (64). Its packets fit [a tunnel](../docs/networks.md) of 1,280 bytes. A driving robot calls three times a minute, and a parked one once.
While frames are short of air or line, a robot with a task sends no backlog, unless its disk has room for under three days.

The archive serves 8,000 robots at once, or a third as many as its hard limit on open files. Once half of those places are taken, robots send only their newest records.
