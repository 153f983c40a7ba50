# How long each command takes

Area: figures. Status: current.

Each was timed on a small and a large input, to find any that grows faster than its input or does needless work.
Times are from three cores of a busy AMD EPYC virtual machine, with the files in the page cache. Most are single
runs, which vary by a third.

| command | small input | seconds | large input | seconds |
| --- | --- | --- | --- | --- |
| `audit` | 10 robots, 15 s | 0.02 | 400 robots, 130 s | 0.35 |
| `audit`, logs alone | the same | 0.01 | the same | 0.15 |
| `export` | the same | 0.02 | the same | 1.4 |
| `log at`; `log show`, one minute | an hour, 4 MB | 0.02 | 72 hours, 272 MB | 0.03 |
| `log verify` | the same | 0.04 | the same | 2.0 |
| `log show` | the same | 0.06 | the same | 3.3 |
| `audit`, one log | the same | 0.06 | the same | 3.9 |
| `log export --csv` | the same | 0.24 | the same | **26** |
| `log export --mcap` | the same | 0.22 | the same | 18 |
| `archive`, with no limit on the rate | the same | 0.4 | the same | 10 |
| `keys list`, `issue`, `revoke`, `rotate` | 1 node | 0.02 | a keyring of 15,000 | 0.2 |
| `keys issue`, all at once | 1 key | 0.02 | 15,000 keys | 22 |
| `capacity`, six jobs | 10 robots | 2.9 | 400 robots | 35 |
| `status` | no robots | 0.02 | 200 robots | 0.02 |

A log of 1,256 boots took under 0.4 s in every `log` command, and 9 s to archive.

| library call | small input | µs | large input | µs |
| --- | --- | --- | --- | --- |
| `add_frame` | 1 kB | 19 | 500 kB | 22 |
| `set_task` | text | 190 | over 9,000 queued tasks | 2,200 |
| `queue_task`, `insert_task`, `finish_task` | a few queued | 24 to 88 | 9,000 queued | 22 to 39 |
| `task_status`, `set_priority`, `cancel_task` | the same | 4 to 28 | the same | 140 to 210 |
| `tasks` | the same | 12 | the same | 780 |
| `add_odometry`, `set_speed_limit`, `state` | | 2 to 4 | | |
| opening a robot; closing it | | 4,100; 20,000 | | |

The worst was the CSV export, at 13 times the cost of reading the log. It formatted the date, the boot and the
plan's origin again for each row. It now keeps them, and is 3.9 times as fast. The MCAP export and `leash export`
gained a fifth and a sixth. All three write the same bytes as before.

## A second pass

The same machine was busier, and the logs were twice as large: 8 MB for an hour, and 596 MB for 72. These are seconds
of CPU, from single runs.

| command | small input | seconds | large input | seconds |
| --- | --- | --- | --- | --- |
| `sim` | 10 robots, 15 s | 0.11 | 400 robots, 130 s | 22 |
| `audit` | the same | 0.02 | the same | 1.2 |
| `audit`, logs alone | the same | 0.02 | the same | 0.5 |
| `export` | the same | 0.03 | the same | 2.9 |
| `log at` | an hour | 0.03 | 72 hours | 0.07 |
| `log verify` | the same | 0.11 | the same | 6.8 |
| `log show` | the same | 0.21 | the same | 12 |
| `audit`, one log | the same | 0.14 | the same | 7.1 |
| `log export --csv` | the same | 0.24 | the same | 11 |
| `log export --mcap` | the same | 0.74 | the same | 30 |
| `keys list`, `revoke`, `rotate` | 1 node | 0.01 | a keyring of 15,000 | 0.2 |
| `keys issue`, by the wall clock | 1 key | 0.02 | 15,000 keys | **19**, now 5.4 |
| `capacity` | 10 robots | 23 | 400 robots | 72 |
| `capacity` | | | 10,000 robots on batching servers | **over 1,084**, now 202 |

[capacity.md](capacity.md) has that command's mend. `keys issue` syncs each key's file and its folder. One sync for all
could leave an empty file in place of a node's working key after a power cut. It now writes 64 keys at once, each as
before, and the disk commits them together.

The MCAP export was left. A quarter of its time is compression, and no function outside that has over 6%.

## An estate's commands, and its record's

`bench/commands.py` ran against real processes on a 32-core EPYC virtual machine with nothing else on it. Cells are seconds: the median of three, and in brackets the worst, where that is over a tenth more.
The host stole 0.1 core-seconds from the small runs, and 3.0 and 2.4 from the large ones. The source was 58edfa9f with `paths/archive-crowded-by-wait.patch`, which none of these reaches.

| | 4 robots, 2 hubs | 400 robots at 100 sites, 6 hubs, 10,000 keys |
| --- | --- | --- |
| `keys customer`, four robots | 0.03 | 0.43 |
| `keys revoke`, a robot; a site | 0.09; 0.09 | 0.46 (0.54); 0.45 |
| a customer's `order hold --wait`; `list`; `lift` | 0.27; 0.03; 0.07 | 0.28 (0.33); 0.03; 0.08 |
| the vendor's, for all | 0.07; 0.02; 0.07 | 0.58 (0.73); 0.03; 0.14 (0.29) |
| `order record`, once | 0.08 | 0.19 |
| `status`, the vendor's; a customer's | 0.02; 0.02 | **1.05**; 0.03 |
| `look`; `desk`, until its page is served | 0.03; 0.02 | 0.03; 0.02 |
| `Desk.queue`, `take`, `hand_back`, each | 0.05 | 0.05 |
| `Desk.watch` and `picture`, just after a `queue` | under 0.01 | under 0.01 |
| `training_table.py`, once | 0.70, for 1,425 rows | 37, for 87,672 |
| `lerobot_dataset.py`, once | 0.77 | 35, for 85,499 frames in 6,758 episodes |

| with SeaweedFS on loopback | 1 robot-day, 96 MB | 32 robot-days, 3.1 GB |
| --- | --- | --- |
| restoring a wiped archive | 0.71 | 4.8 |
| `log fetch` of all | 0.30 | 3.3 (3.7) |
| of five minutes of all robots; of one | 0.07; 0.07 | 0.44; 0.09 |
| `log export --tasks` | 1.0 | 1.9 |
| `log verify`, once | 1.1 | 1.8 |

Nothing grows faster than its input. The vendor's `status` waits a second and asks again when the fleet's rates are missing, which most likely explains its 1.05 s. Why they would be missing at that size was not traced.
The two scripts are the slowest, at 0.4 ms a frame on one core, which is 160 times as fast as a camera of 15 Hz. They were left as short examples.
