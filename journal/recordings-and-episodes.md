# Recordings, episodes and questions over many logs

Area: logs. Status: current.

## The problem

A trial as a new user got a training set only by calling `mark()` every 10 s. That stopped after 5 min 41 s, and only the robot's console said so. The archive had no frame of a two-minute
takeover. No table said how a task ended. A canary's table showed 247 tasks an hour against 211, where the truth since the order was nine tasks against none. Exports read robots one
by one: "who drove on this version in these five minutes?" took 0.095 s for each robot-day.

## The order

| option | result |
| --- | --- |
| A new `Order.Kind` | Nodes of 0.5.0 take an unknown kind for a hold. One recording would stop every old robot, and every robot of an old relay. |
| `CLEAR` with a field | It does nothing in an old book, but an old relay refuses it from an operator. |
| **A `LIMIT` of 100 m/s with a field** | Old nodes save it, carry it and drive on. Chosen. |

With one relay of 0.5.0 and one new, both saved the order. With both old, three new robots recorded, and a new status counted them. The simulator of 0.5.0 drove 1,636 plans under that
limit, and 1,639 without it. No real robot of 0.5.0 was run. The first choice, 1,000 m/s, was dropped since the simulator's scenarios stop at 100.

A recording is no restraint, so neither the watcher nor a shared server copies it. Otherwise one site could make another film its floor.

A relay knows only that a robot has the order, and an old robot has it too. So the robot states its progress in telemetry, and there is no `--wait`. At first a robot with no entry for the order counted
as disobeying. Telemetry lags the order by up to a second, so that would have raised a warning at each order and at each entry into an area. A robot that can record now always sends an entry.

## The frames

A recording is clips. Frames come at 360 kB/s (24 kB, 15 Hz), and the archive's default rate is 64 kB/s. Left alone, a recording would push incidents and its own start off the shelf in 15 minutes.
So it pauses while unarchived clips fill half of the shelf, which also keeps its stretches about a file long. What that costs: clips go oldest first, so an incident's clip can wait
behind 128 MB, or 33 minutes at the default rate. That is arithmetic, and not mended.

With no archive, a recording was at first capped at half of the shelf. A tester's two orders in a row then deleted the only copy of every incident, so one rule now holds: it pauses.

Each frame is charged as it comes, and a goal image when a file takes it (charging that with each frame left 2 MB of 20), to every order that binds the robot. The counts are saved with the clips' budget. Charging only the newest order was smaller, but broke two orders for two areas.

A takeover is an incident that repeats each second while the wheels are commanded. It so gets the usual 20 s before it, and a robot that is left standing costs nothing. It may spend all the savings,
but a mark after it still gets a clip. As a halt, it would have had only 50 MB.

## Outcomes

The log had only a model's `done`. The next `Instruction` now states what became of the last task, and names that one's id, so a reader infers nothing across lost records. Those few bytes changed
no report of ten simulated scenarios, with radios and with power cuts.

A region's robot does not know its site: its key names it only in a comment. The parent folder's name would have called a lone site "leash-archive". The archive knows, and writes `site.txt`, which also names old logs.

The table of versions subtracts the counts at the last `model` order. `version_lags` does not: after a whole rollout, only earlier work shows what the last version would have done.

## LeRobot

Its own writer needs torch, so `examples/lerobot_dataset.py` writes the files with pandas, by the v3.0 description and source of LeRobot 0.7.2. That release's `LeRobotDataset` read two such datasets, of 259 and 79
frames, through a `DataLoader` with `delta_timestamps`. It ran from source, with its config parser mocked. No LeRobot policy was trained. The test reads the files with DuckDB.

## Retraining from one rescue

**It does not always work.** At b2852a4b, in a trial that the witness counted, the rescue gave 391 rows, and the retrained net touched something twice and finished no task in 100 s.
About 24 other trials had passed. Each rescue is driven in real time, so each gives other rows. The cause was not traced, and the test is unchanged.

The first try, a fifth of each batch from the person's 170 rows, went round the glass in four real runs, and hit it in the fifth.

| training | hits in 48 runs of a kinematic model, 8 nets, 3 filters for resizing | least clearance |
| --- | --- | --- |
| as it was | 3, all with the sharpest filter | |
| the person overrules the demonstrator within 0.4 m | 0 | 0.04 m |
| **the person's pictures are resized by two filters in turn** | 0 | 0.26 m |
| both | 0 | 0.27 m |

The wrong guess was that the demonstrator's lessons contradicted the person's. The net had learnt to tell the two by their blur. With the chosen cure, four real runs (seeds 1, 5, 6 and 7) each finished three tasks with no touch.

## Questions

Logs were 122 MB a robot-day, in 142 segments, written by the real pilot and writer. The machine was a virtual one with 32 cores, under a load of 25 or more from other work.

| 16 robot-days, on four cores | before | after |
| --- | --- | --- |
| five minutes, `--csv`, cached | 0.88 s | 0.41 s |
| five minutes, cold: `--csv` before, `--tasks` after | 1.14 to 1.30 s | 0.28 to 0.33 s |
| `verify` | 17.7 s | 4.7 and 6.7 s |
| `verify` of five minutes | none | 0.27 s |

For 1,000 robot-days, those 16 were linked into 1,000 folders under other boots' names, so all was cached. `--tasks` of five minutes took 2.4 to 2.7 s and 44 core-seconds, and DuckDB's query 0.5 s more.
Listing the folders took 2.3 s on one core, and 0.33 s on all. A span with dates no longer indexes every log twice.

From a cold cache, the question reads 5.7 MB for each robot-day: four segments, and the first 16 kB of all the others. So 1,000 robot-days need a disk of over 1.1 GB/s to stay under 5 s.
At 545 MB/s they would take 10 s. That is arithmetic from the 16.

`bench/questions.py` later wrote a log of its own for each robot-day, of 96 MB, and checked each answer. The disk held 808. The virtual machine had 32 EPYC cores to itself, and read 3.3 GB/s, perhaps from its host's cache.

| five minutes of 808 robot-days, two runs of 01848ebd | cold, reading 4.2 GB | cached |
| --- | --- | --- |
| `export --tasks` | 3.35 and 3.26 s | 1.71 and 1.69 s |
| `verify` | 3.22 and 3.34 s | 1.63 and 1.60 s |

In proportion, 1,000 take 4.1 s cold, which meets the aim of 5 s on that disk. Cold means that the files' pages were dropped, and not their folders'. The host stole 0.3 core-seconds in the second run, and 86 in the first, which also wrote the logs.

DuckDB guesses types and quoting from a file's first 20,480 rows. It read a track that began at rest as integers, and split a late `"Diaz,Ana"`, both silently. So zeros now have a point, and each header has a quoted cell.

A search by halves would open fewer segments, but a clock that has stepped makes times fall. Parquet written by the archive would be a second copy of the record to keep right.

Threads write each robot's rows in order while they are under 16 MB, and in runs of that size beyond. Keeping strict order would have needed 460 MB of memory or a temporary file for each robot-day.
