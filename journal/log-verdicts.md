# A log's verdict comes from its bytes

Area: logs. Status: current.

## The problem

A folder cannot prove that its robot was off, yet 0.4.0 answered "no record" with status 0 unless it found a reason for doubt. It looked
for those in files' times of birth and of writing, trailing zeros, manifests and wall clocks. Each such guess had a sibling that it missed:

| folder | 0.4.0 said |
| --- | --- |
| a copy of a stopped robot's log, asked about a later drive of 1.5 m | no rows, no message, status 0 |
| a folder that had been emptied, asked about an earlier drive | the same |
| a restored segment that the robot could not read at its start | "intact", and the lost drive's export exited with 0 |
| a second copy of a driving robot's log | 1 after `cp`, and 0 after `cp -p` |

## The rule

The burden of proof is turned round. A reader collects the stretches of wall time that confirmed ticks cover (`Coverage`). Whatever was asked
about and lies outside them is not known, with no reason needed. A loss needs proof in the bytes. So the code that found reasons for doubt went:
`is_copy`, `was_copied_before`, `Disk::birth_of`, two kinds of `Sequel`, three fields of the recap, and all of `gaps_in` but the proved gaps.

## Options

| option | outcome |
| --- | --- |
| Also doubt the time after a copy that ends cleanly (one line) | Tried in an earlier prototype. It mends the first row only. |
| Let each segment name its parent's last checksum, so that a restore is a fork | Not built. The fork shows only where both branches are present, and there `previous_extent` already shows it. |
| Make pruning a command that writes to the manifest | Not built. Operators prune with `rm` and `find`, and every stored archive would still need the present rule. |
| Have `verify` exit with 3 for every boot with no clean exit | Left. Every running or once killed robot would have it, so it would say nothing. `verify` judges the bytes, and says in words what is not known. |
| Call a mark that is ahead of its segment "not known" | Left. A sound copy that took the mark last, and a disk that zeroed synced blocks, have the same bytes. Both do lack those ticks, and the second must not pass for less. `log copy` gives a copy that lacks none. |
| Count a running robot's lock as proof that it stands | Left. It is true, but the same bytes would then give two statuses. `at` says it in words, and exits with 3 until the next record. |

A mark that is ahead of its segment has those two readings, and no rule can tell them apart. Checked by a model that did not write it.

Wall clocks still order boots that do not name each other, and date a manifest's lines. Those times are bytes too. Where only they make a gap pass
for pruning, `verify` says "not known". What formats before 2 lack is made up for in `log/read/old_formats.cpp` alone.

## Wrong guesses

- The format was to stay at 2, since new records command nothing and an old reader passes over them. But 0.4.0's audit checks commands against a plan's
  steps, and would blame those that are slowed for a timeout base. And its reader takes a recap with no time of birth for the robot's own file.
- A copy of an open segment was to be a plain read. Reserved zeros can fill between two reads, which leaves a hole that reads as damage. So `log copy`
  first finds the last intact block, and stops there.

## Cost

No metres. An export across a restart exits with 3. A copy of a running robot that `scp -r` took in an unlucky order now fails `verify` and `audit`.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Where the bytes do not tell

Among folders that are read as one log, a gap is a loss only if one of the folders shows that gap. The time between an old copy and a pruned folder is not known.

The list of last candidates is complete only if the robot wrote nothing more, which a copy cannot show. A reader gives no list before a gap, or at
the end of what a robot has sent to an archive. The next boot rules out candidates after its own start only if both have the same `kernel_boot`.

A robot whose disk is out keeps 256 records waiting. Past that, one `Missed` with `more_unlisted` stands for all its freezes at rest. Of each kind
of record that changes no command, the robot then keeps the first and the last, which has `unlisted_since`. `Track` records are thinned out in that way from 128 on.

`verify` says "not known" where two histories leave the same bytes:

- The first boot's earlier segments are absent, a boot with lower numbers is there, and no manifest lists the first. Either an old disk was pruned, or
  a clock was ahead and a boot is lost.
- A manifest's line with no time names absent segments that may have been a swapped board's oldest.
