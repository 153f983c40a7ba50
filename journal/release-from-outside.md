# Checking 0.6.0 from outside

Area: lab. Status: current.

A model that wrote none of Leash traced two results that had been blamed on load, ran the scripts of old bugs, and checked the bucket and recordings from outside for the first time.
It then repeated [the outside check](../tools/outside/README.md) after the last fixes. All ran as real processes on four cores of a shared virtual machine. "Stolen" is those cores' time that the host withheld.

## The last check

On the source of ced43db8, six histories with new seeds had 711 faults and 39,675 plans, and showed no breach by Leash. Two of the six failed as they ran, by flaws of the check. None was run again.
The whole test suite ran beside the last two parts, so their pace says little.

| part | seeds | faults | cores busy, stolen | machine's load | result |
| --- | --- | --- | --- | --- | --- |
| `estate` | 8401, 8402 | 220 | 73%, 2.4% | up to 52 | 8402 passed. 8401 failed on P2, by the judge's mistake |
| `bucket` | 8101, 8102 | 249 | 83%, 0.0% | up to 118 | 8102 passed. The judge could not read 8101's record, which passes with one line split |
| `history` | 8201, 8202 | 242 | 93%, 0.3% | up to 69 | both passed |
| `bench/upgrade.py --roles archive,robot,server,relay --back` | 8301 | 38 restarts | 45%, 6.2% | up to 33 | It exits with 1, for 13 missed ticks |

- **The upgrade.** The held robots never moved, the others lacked a plan for 0.36 s at most, and every log verified. All 91,316 rows were alike from the robots and the archive, and by both programs.
  The missed ticks lay in 12 gaps. Each met 12 ms or more of stalls on one of the four cores, as 10% of all moments did. The bench starts built programs, so the checklist's packages and `--check` were not tried.
- **8401.** All 211 findings are of one robot, within 0.2 s. The judge knows a plan by its curve, and allows that a robot which brakes for a limit turns as if it were under that limit. One command was 0.5187 m/s and -0.036159 rad/s.
  Under a limit of 0.5 that fits a curve of -0.05785, which the model had given for the next frame. So the judge took that newer frame to have driven, and the following ticks to go back.
  But no limit bound the robot until 0.9 s later, and the robot was speeding up. Its commands had the curve -0.05577 before, at and after that tick, and its log names frame 173 throughout. Without that one answer the record has no finding.
- **8101.** A robot's program and the library wrote to one file at once, and joined two lines.

Both flaws are [known issues](../docs/known-issues.md#false-answers). The judge should allow for a limit only while one may bind, and `history/robot.py` should write each line in one call.

## Two results that had been blamed on load

### The upgrade

`bench/upgrade.py OLD build --seed 6301 --back` had failed three times of three, for missed ticks and "a robot stood". The host is to blame for the ticks, and no robot stood for 2 s.

| run | stolen | ticks missed | gaps in 1,000 ticks: 0.5.0, new, 0.5.0 again | longest time with no plan |
| --- | --- | --- | --- | --- |
| kept, first | not recorded | 1,952 | 0.6, 16.1, 27.6 | 1.70 s |
| kept, second | not recorded | 277 | 1.8, 0.3, 4.3 | 0.66 s |
| kept, third | not recorded | 456 | 8.4, 3.9, 1.5 | 1.20 s |
| the same command, on 8703900d | 3.4% | 5 | | 0.42 s |
| seed 7301, in the checklist's order, beside bare timers | 14.2% | 300 | | 0.62 s |

- In each kept run, robots of 0.5.0 had the worst rate. Two thirds of the gaps began within 30 ms of another robot's.
- In the last run, each of the 167 gaps met stalls of 12 ms or more, in sum, on one of the four cores. Only 19% of all moments did. The four longest stands came while a core was stalled for 56 to 70% of the time.
- The bench reads each robot's speed once a second, and calls two zeros in a row a stand of 2 s. It also has no bare timer, so any missed tick fails it. Both err on the strict side, and stay as they are. It passes only on a calm host.
- In both new runs the held robots never moved, and each release lifted the other's hold. Every log verified. In the last run, 89,895 exported rows were alike from the robots and the archive, and by both programs.

### The estate

`check.py estate --seed 64012` had left robots standing for 17 to 23 s. Run again once as before, beside seed 64011, both passed, with 5.8% stolen.

- A history has two cores, and they are about 90% busy with it. The keepers take 0.37 of a core, the nine relays 0.33, and the robots 0.3. So it has no room for a host that withholds more.
- In the kept record, everything slowed together from 110 s on. `leash status` took 1.6 to 3.8 s, where it had taken 0.7. The robot with relays of its own drove for as little as 8% of the time, and status called hubs overloaded.
  The separate estate on the next two cores collapsed in the same minute, to 3 answers in 20 s, and was back at 908 a minute later.
- That record has no stolen time. So the cause is shown to lie outside one estate's processes, but not whether it was the host or a neighbour.

## Old bugs

Of the 115 scripts of the two worst classes, on 8703900d, none showed a bug that had come back.

| scripts | result |
| --- | --- |
| 104 | right |
| 1 | `models/traded-middle-rows-drive` shows its bug, which is [a known issue](../docs/known-issues.md) |
| 8 | no verdict, since the rig changed or a config now needs `pose_on_map` or an output's kind. Copies that were brought up to date are right |
| 1 | `orders/hold-all-skips-site-newer-than-key` has no verdict: its robots never drive, and a site that joins a region [holds its robots](../docs/orders.md) |
| 1 | `orders/old-robot-steered-over-limit` needs a robot of 0.4.0, which is now refused. It was not run |

## The bucket and recordings

The new part [`bucket`](../tools/outside/README.md#a-buckets-history) keeps each robot's files open, so it has their bytes after they are deleted. A front before SeaweedFS notes when the store took each checksum.
Seeds 7101 to 7104, on 8703900d, had 475 faults, of which 18 cost the archive its disk, and no breach.

| promise | seen |
| --- | --- |
| A robot deletes a file only once the bucket has it | 192 segments and 23 clips were deleted |
| A slow, full, down or refusing store loses nothing, and a wiped archive carries on | With the robots off and the archive wiped again, `fetch` and the restored folder had every byte, and verified |
| Status warns within two minutes, and stops | Four outages of 125 s were reported within 41 s |
| A recording keeps to its robots, time and budget | 127 recordings, 28,068 frames. None was another robot's, and no gap reached 2 s in 568 s that were owed |
| `ENDED` is true | said of 37 recordings |
| P1 to P5, holds and limits, beside recordings | 50,780 plans, with P5 judged by the bucket's copy |

Aimed trials, which are not in the repository, also found nothing.

| trial | result |
| --- | --- |
| A recording on `clips_mb = 16`, while the store is full, the robot restarts three times and the archive is wiped | It paused, status said so, and it went on. All 7 deleted clips were in the bucket |
| An archive with folders that 0.5.0 began gets a bucket, and 120 random spans are fetched | Each exported the same rows and frames as the whole folder |
| An estate's history with 25 orders for customers' areas (seed 7401, 117 faults) | The wheels kept to each |
| A voter is replaced by the manual under a hold. Then the five old voters in service are restored, beside empty servers, with the new one down (after 2a60a124) | No customer's robot drove. With the new keyring, both holds stood and the rest drove |
| `history`, seeds 7201 and 7202 (220 faults) | no breach |

### The check's own mistakes

- The first two histories failed wholesale. SeaweedFS names sockets in `/tmp` by its ports, so two stores in separate network namespaces talked to each other, and lost objects. Leash then said that logs had yet to come, and `fetch` exited with 2. Each store now has its own ports, and the same seeds pass.
- A pause halts a robot, and the halt keeps a clip of the 20 s before it. The judge took those frames for a recording's. So this part no longer pauses robots, and leaves out the clips of one that halts all the same: 1 of 36.
  A halt's clip may push out clips that are not archived. The manual says so, and thus promises the bucket only for segments.

## Not checked

Power cuts, a real S3 service, a store that loses objects, the clips of takeovers, and any figure of speed. Orders with `--percent`, `model` and `clear` were not tried on hubs.
