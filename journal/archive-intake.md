# One archive for 20,000 robots

Area: logs. Status: current.

## The problem

The archive took 19 MB/s on any hardware: 300 sessions, each of which paces itself at 64 kB/s. Every call shook hands on the curve that the host's `openssl.cnf` preferred, and P-384 takes 25 times
as long as X25519. After a wipe, the first 300 robots kept their sessions for hours and sent their oldest records first, so the others' new incidents did not arrive.

## The limit

20,000 robots that call every 20 s make 1,000 handshakes a second, of about 0.3 ms each, and 2,000 synced appends. A backlog needs one pass of the cipher, one of SHA-256 and one of the CRC, which is about 2 ms a MB,
or 2 GB/s on four cores. The disk wrote 1.6 GB/s.

## What changed

| change | why |
| --- | --- |
| X25519 first, by the archive's preference | A call cost 7.4 ms of the processor, and then 3.2. Old robots gain too |
| 8,000 sessions, 64 disk threads, and a map in place of a scan of all sessions | 200 MB/s takes 3,100 paced robots |
| The archive's own folder is synced only for a new robot | Two of a call's six flushes only showed that the volume was still mounted. A `stat` shows that too |
| A segment is parsed once, and not two and a half times | Parsing was over half of a backlog's 33 ms a MB |
| A backlog goes in turns of 10 s, and the newest records follow each turn | So they arrive within a minute. With no backlog the order is as before, so no gap opens in ordinary work |
| The archive says when it is crowded | Only it knows. Otherwise robots with a backlog would fill every session again |
| TCP's segments fit 1,280 bytes, at both ends | On a tunnel with no ICMP, the robot drove and its log never arrived |

The first row was measured alone, on a loaded machine. The rest were measured only together, old and new in turn, three times each, on a calm one:

| | before | after |
| --- | --- | --- |
| 20,000 driving robots: calls that failed | 67 to 68% | none |
| the worst robot's lag, in a run of 80 s | 80 s | 34 to 38 s |
| a backlog of 3,500 robots | 16.5 MB/s | 105, 124 and 126 MB/s |

## Toward 200 MB/s

Parsing each segment took 38% of the archive's time. The archive now checks every block's CRC, and parses only the last eighth, for the manifest's time. Anything odd gets the whole parse. So a gap between intact blocks
no longer gives a warning as it arrives, though `verify` finds it. The archive also gathers up to eight pieces before it wakes a disk thread.

These are the archive's milliseconds of processor for each MB, with 800 robots behind. The machine's load was 60 to 90 on 32 cores, so they are rough.

| | two runs | memory |
| --- | --- | --- |
| before | 25, 38 | 110 MB |
| gathering alone | 26, 27 | 180 MB |
| both | 21, 16 | 185 MB |

The gain of gathering is within that noise. **200 MB/s has not been shown.** It needs 20 ms a MB or less on four free cores, and none were free: with 3,300 robots the archive got 1.7 cores, and took 64 MB/s. The most that it took
was 104 MB/s, which was all that 1,500 robots offered. The one loop thread has a third of the work, so it would fill at about 150 to 190 MB/s. A loop for each core is the next step.
Crowding should also go by the wait for a disk thread, and not by the count of sessions.

With the six read-backs that a robot asks for after each segment, 26 MB/s of sealed segments took 0.94 cores.

## On a machine of its own

The archive had four of a virtual machine's 32 EPYC cores, and ext4 on a disk that wrote 1.3 GB/s. A hard limit of 20,000 open files allowed 6,645 sessions, so it was crowded from 3,323, which offer 212 MB/s.

The load's robots with a backlog had never hung up, and sent no new records, so it could not show a refill. They now follow the custodian's turns. They are a model of it, and leave out the checks of old copies.
Rates are of the last 25 to 50 s of a run, and take in the open segments' parts. Lags are of the whole run, so one that equals its length means that nothing came.

**What stands in the way of 200 MB/s is the one loop thread.** It was 98 to 99% busy under a backlog, while the four cores were half idle. Each piece of 16 kB costs it about 0.1 ms: 41% in the kernel, 23% in OpenSSL, 21% in libc's copies and
allocations, and 14% in Asio and Leash. On loopback, the kernel's share includes waking the caller. The wrong guess was that 64 disk threads were too few for a dozen syncs a segment.

| one run each | backlog, MB/s | stolen core-seconds |
| --- | --- | --- |
| 64 disk threads, 3,500 robots; 3,900 | 144; 123 | 0.2; 0.2 |
| 256 threads, 4,000 robots | 101 | 30 |
| 1,024 | 98 | 10 |
| 64, with the files in memory | 91 | 0.3 |

**A full loop also starved the acceptor,** which took one caller in each round. Two cures were tried: greeting up to 64 callers at once, and calling the archive crowded when a request has queued for 50 ms.
These are single runs of 65 to 80 s, four at a time, with the files in memory and under 2 core-seconds stolen. Cells are failed calls, robots that were over a minute behind, and MB/s.

| | 4,000 refill | 8,000 refill | 4,000 refill beside 16,000 that drive |
| --- | --- | --- | --- |
| neither | 19%, 151, 118 | 50%, 3,292, 120 | 33%, 3,301, 104 |
| crowded by the wait | 15%, 188, 131 | 48%, 3,486, 124 | 36%, 3,943, 96 |
| **greeting together** | 0, 0, 117 | 13%, 768, 122 | 16%, 621, 100 |
| both | 0, 0, 109 | 14%, 806, 128 | 6%, 147, 69 |

Crowding by the wait gains nothing by itself. With greeting it helps the mixed load, but takes 30% of its rate and still misses the minute. It is in `paths/archive-crowded-by-wait.patch`.

These are three runs of 80960d58, which greets together, on the disk: `archive_load LOG FOLDER 19600 400 30`, `0 4000 25`, `0 8000 45`, and once `0 20000 50`.

| load | worst lag, s | robots over a minute | failed calls | MB/s | cores | stolen core-seconds |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 drive | 32, 32, 40 | 0 | 0 | 49, 47, 39 | 1.6 to 1.7 | 0.1, 2.6, 39 |
| 4,000 refill | 35, 45, 45 | 0 | 0 | 152, 128, 101 | 1.9 | 0.1, 10, 1.9 |
| 8,000 refill | 82, 85, 83 | 513, 1,846, 1,154 | 9, 10, 14% | 144, 105, 139 | 2.1 | 0.1, 37, 15 |
| 20,000 refill | 90 | 13,160 | 73% | 123 | 2.4 | 0.2 |

**A large refill misses the minute, and would at 200 MB/s too.** However crowded the archive is, each robot sends its whole open segment and its newest sealed one, which is 1 MB. For 20,000 robots that is 100 s at 200 MB/s.
With a bucket, robots do not send again what is coming back from it, which was not timed. A loop for each core, and a robot that holds its sealed segment back, were not built.

## The robot's side

| problem | change | evidence |
| --- | --- | --- |
| Only a robot that kept clips learnt that its line was thin. | A hook of its own tells the uploader, and only while the robot has a task, so a parked robot sends its backlog. The kernel paces each piece. | At 1 Mbit/s with 10 kB frames and a backlog, a robot with no clips drove 16.6 m in 50 s, and then 25.0 of 25. The two changes were measured only together. |
| With its Wi-Fi dead, a robot drove on its modem and archived nothing. So did one on a path that drops marked packets. | A call tries the routes' way, then each interface, and then all again with no mark, for 4 s each. | Both are tests on real processes, which fail without it. |
| In a refill, up to two old segments went before the open one. | The open one goes first, and last again. | The first version forgot to look for a loss if the call then broke off. The test that loses each reply in turn caught that. |

## Not chosen

- **Newest first for the whole backlog** leaves no gap in the archive. But `verify` takes missing oldest segments as deleted on purpose, so it would pass a half-done refill, and the robot could free no disk until the end.
- **Keeping connections** would save the handshakes, for 20,000 open sockets and a TLS state each.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Load

These are three earlier runs of `bench/archive_load`, with the archive on four cores of a virtual EPYC machine with ext4. Its robots speak the protocol, and leave out the checks of old copies.

| load | result | the archive's cores | memory |
| --- | --- | --- | --- |
| 20,000 robots that write 100 MB a day, and 26 MB/s of sealed segments | none was over 38 s behind, and no call failed | 2.2 to 2.4 | 120 MB |
| 3,500 robots with a backlog | 105 to 126 MB/s. Up to a quarter of the calls timed out | all four | 350 MB |
