# The archive takes the open segment too

Area: logs. Status: current.

## The problem

Only sealed segments left a robot. So a disk that died, or lied in a power cut, took the last 10 to 20 minutes with it: just those that explain why.
Even after a clean exit they stayed on the robot, and a retired robot's had to be copied by hand.

## Options

These were weighed by arithmetic, and only the last was built. A segment is 0.3 to 2.4 MB, and a robot calls every 20 s.

| option | against it |
| --- | --- |
| Seal every 30 s | No new protocol. But 20 times the files, a million a year for each robot, and `log at` reads the opening of each. Each seal also costs two syncs that a plan can wait behind. |
| Send the whole open segment with each call | 15 times the bytes on the radio. |
| Send what is new, and have the archive rewrite its file and rename it | A name always stands for whole bytes, but the archive's disk gets 15 times the bytes. |
| Append what is new to a file of its own | A power cut in the archive can tear that file. |

The torn file is bearable, since no deletion rests on it, and [the next call finds it](bugs/open-copy-trusted-too-far.md). The sealed segment comes within 20 minutes with its checksum, and readers take each batch
from a copy that has it intact. The file only grows, so a stolen key still cannot change what is stored. It goes only once the sealed segment is seen
to begin with its bytes. Otherwise it is the witness of what the robot's disk lost, and stays.

At a seal the robot sends the remainder as parts. The archive then finds that its open file has the offered checksum, and renames it. Over 25 simulated
minutes, no byte crossed twice. A clean exit seals the last segment in the same way. After a kill the robot does not know what it sent, so one segment crosses again.

A part rides in an offer with no checksum. An archive of 0.4.0 takes that for a question, and answers it harmlessly. A new kind of request would have
been refused, with a warning at both ends three times a minute.

The robot sends whole blocks that it can read, of which the last may be in mid-sync. Waiting for the sync would have tied the archiver to the writer.
Such a block is true even if a power cut takes it from the robot: it tells of ticks that ran, and of a schedule that never started.

## What the first design missed

- `verify` lists the open file, and the archive then renames it. A check that takes 10 s would have met that once in 60 times. Readers read on under the
  sealed name, whose bytes are the same.
- A folder that is restored from the archive holds an open file. The robot would have refused to send that name, and so deleted nothing after it.

## Evidence

Two real robots drove for 11 minutes, through a seal, while their archive was killed six times. It was never more than 30 s behind. All 2,822 checks of its
folders passed meanwhile, and so did 2,856 of `log copy`'s copies. After the exit, its exports equalled the robots'. `bench/power_cut` still passes on real ext4.

## `keep_days`

With an archive and no `keep_days`, a robot deleted each segment once it was confirmed. An archive that was then restored from last night's backup
had lost a day for good. Seven days cover a weekly backup, and take 0.2 to 2.5 GB. A short disk still deletes archived segments early.

## Cost

No metres in the simulator, which has no archive. A driving robot calls three times a minute, where it called once in ten: 20 handshakes a second
for 400 robots. An exit waits up to 10 s for an archive that does not answer.

That load was measured with 400 threads, each with the real writer, archiver and TLS link, and ten plans a second. The archive was a process of its own on ext4,
with no relay, and all shared four cores of a busy virtual machine. In 100 s it took 1,989 calls and refused none. It used 14.6 s of processor time and 32 MB, and
wrote 172 MB for 126 MB of records. A call took 0.8 s in the median and 1.6 s at most, mostly in the robot's own pacing. All 400 then exited at once, and were
confirmed in 3.1 s in the median and 5.1 s at most.
