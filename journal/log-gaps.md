# What a log cannot see of itself

Area: logs. Status: current, but the reader's guesses are replaced by [log-verdicts.md](log-verdicts.md).

The log was right about every byte that it held. Its faults were all about what it did not hold.

| fault | the rule that was wrong | now |
| --- | --- | --- |
| After `rm -r`, a robot drove 33 m into an unlinked file | "a sync that succeeds is durable" | A sync also checks that the path still leads to the file, at its size. |
| 2,395 commands confirmed, 1,949 sent | freezes at rest could be dropped from a crowded feed | One record says that freezes go unlisted, and the stretch is unconfirmed. |
| An archive with a deleted boot was "intact" | segment numbers rise for ever | Boots name their predecessor, and the archive keeps a manifest. |
| No answer for a parked robot | the log knows nothing past its last record | Writing ahead proves rest, and a lock on the segment shows that the robot runs. |

## Options that were left

- **Keep every freeze.** Exact, but unbounded: a board that freezes on every other tick makes two
  million records a day, just while its disk is out.
- **A mark in each sealed segment that another follows.** It would show a boot's deleted last
  segments without a manifest. But every archive lacks the segment that its robot is writing, and
  always lacks the last of a disk that died, so a sound archive would be reported as damaged.
- **An id for each disk.** Logs of the first release have none, and a boot whose only segment is
  empty cannot carry one, so the ordering by time is needed anyway. The previous boot comes from a
  file name and costs no read.
- **Probe the folder's `flock` to see whether the robot runs.** The probe takes the lock for an
  instant, in which a starting robot would be refused. `F_OFD_GETLK` on the segment takes nothing.

## Wrong guesses

- For old logs, two boots were first joined whenever their numbers were adjacent and no other boot had
  either number. Deleting the new disk's segment 3 then joined the old disk's 3 to the new disk's 4.
  Once any number is shared, only the clock now orders old boots.
- The first test of a full standard error passed with the fault put back: its SIGTERM interrupted the
  blocked write. The node must now serve a request first.
- A deletion early for room was to have a fixed reserve of 100 MB. That is 20 hours, so a robot with a
  healthy archive would have sat for ever inside the 48-hour alert. The reserve is 72 hours.
