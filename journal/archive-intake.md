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

## What stands in the way of 200 MB/s

The four cores are full, and two thirds of their time is outside the kernel. The largest part is the one parse that is left. It looks for damage, and finds the last anchor for the manifest's time. A scan of the blocks' CRCs would find
what a bad card does, and the time could come from the tail. Meanwhile the loop competes with 64 disk threads, and some handshakes time out. Crowding should go by the wait for a disk thread, and not by the count of sessions.

The load leaves out the five old segments that the archive reads back with each new one. A study put those at 74 ms for each new segment after six days, which would be 2.4 more cores.

## Not chosen

- **Newest first for the whole backlog** leaves no gap in the archive. But `verify` takes missing oldest segments as deleted on purpose, so it would pass a half-done refill, and the robot could free no disk until the end.
- **Keeping connections** would save the handshakes, for 20,000 open sockets and a TLS state each.
