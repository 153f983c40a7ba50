# The log's files

Area: logs. Status: current.

[write-ahead-schedule.md](write-ahead-schedule.md) says what is logged and when. This is about how it
is stored and read.

## The problem

A plan waits for one sync, and at expiry 500 each millisecond of that costs 1 to 2% of the metres. The
files must survive a power cut at any instant, give up every intact record after damage, hold text
that anyone can choose (instructions, model versions), and be deletable from the old end.

## Framing

| option | why not, or why |
| --- | --- |
| a length and a checksum | one bad length loses the rest of the file, or needs a search in which an instruction can pose as a record |
| LevelDB's 32 kB blocks | damage costs the rest of a block: over a minute of driving |
| byte stuffing between zeros | damage costs the batches that it touches; no payload can pose as a block; a wiped or reserved stretch reads as nothing |

Only the third was built. It costs seven bytes a batch, and one more in 254. Records are numbered, so
a batch that is cut out without trace is still reported. Each segment opens with copies of the records
in force, so that it can be read alone; that also lets `leash log at` answer from a week's log in
0.06 s, where reading all of it takes 2.1 s.

## Reserving space

700 writes of 350 bytes, each followed by `fdatasync`, on ext4 with its journal and 4 kB blocks, on a
loop device. Counts are from the device's own statistics; medians are of three noisy runs.

| file | flushes | kB written | median sync, ms |
| --- | --- | --- | --- |
| appended to | 1,410 | 12,200 | 3.1, 2.5, 2.2 |
| after `fallocate` | 762 | 3,800 | 1.4, 1.2, 1.0 |
| filled with zeros first | 702 | 3,300 | 1.3, 1.2, 1.1 |

`fallocate` gets nearly all of the gain, and writing zeros ahead would hold up a plan. The real writer
went from 2.94, 1.42 and 1.46 ms a record to 0.97, 0.85 and 0.93 (`power_cut`, alternating). No SD card
was measured. Zeros are now written 32 kB ahead as well, [for the card's sake](bugs/card-wear-understated.md).

The first measurement showed no gain at all: 0.44, 0.46 and 0.43 ms with 400 writers. That machine's
file system has no journal, so a new size costs it no commit. We had decided against reserving on that
evidence, and only measured again when the power-cut test needed a file system of its own.

Reserving has a price. A reader of a live log can read zeros that the writer fills a moment later, and
then meet a later block, which looks like damage. The reader now reads such a stretch twice.

## What the manual pages changed

- A name is durable only once its folder is synced, and the first version synced only folders that it
  had just made. A process killed between `mkdir` or `rename` and the sync leaves a name that looks
  safe to the next one. A writer now syncs its folder and the parent at each start.
- After a failed sync, Linux keeps the pages cached as if written, and the next sync succeeds. So a
  file is never used after a failure, and closing it drops its pages.
- `fsync` can return `EINTR`, which was taken for a failed disk.
- Listing skipped any file that could not be measured, so a failing disk looked like a shorter log.

## Other mistakes

- The log could say that a lease ran out but not why no plan followed, which is the whole question
  under pacing. Hence the `Hindrance` record.
- Two robots given one folder would each have taken the other's open segment for a sealed one, and
  deleted it. A writer now locks its folder.
- The writer listed the folder for each new segment, and on a full disk five times a second.
- Rest costs no bytes, so a segment of under 100 bytes could claim 38 years of ticks, and each command
  that reads rows set about listing them. Refusing such a log whole would also refuse a true one whose
  disk was out for days. The reader now leaves out rest beyond a day's silence, says so, and reads on.
- Any unreadable end of a segment passed for a torn write, so 300 MB of noise was "intact".

## What it cannot tell

Damage to the last blocks of a boot looks like a power cut, until the next boot or an archive has noted its
length: see [bugs/last-segment-damage-hidden.md](bugs/last-segment-damage-hidden.md).

## Sizes and times in 0.2.0

Bytes per robot-day, from the size of `logs/` after `leash sim SCENARIO`, scaled from 130 s. The
robots want to drive all day, and plans have 20 steps.

| fleet | mean | largest robot |
| --- | --- | --- |
| the empty scenario, expiry 500 ms | 25 MB | 31 MB |
| the same at expiry 1,500 ms | 38 MB | 42 MB |
| `real-board.toml` | 34 MB | 37 MB |

`leash log verify`, three runs each, on one core of a busy AMD EPYC machine with the files in the
page cache. `build/bench/log_day/log_day FOLDER HOURS EXPIRY_MS TICKS_BETWEEN_PLANS` wrote the logs.

| log | arguments | size | time | peak memory |
| --- | --- | --- | --- | --- |
| a day, parked | `24 500 0` | 66 kB | 0.09 s | 13 MB |
| a day, a plan a second | `24 1500 50` | 45 MB | 0.3 to 0.5 s | 13 MB |
| a day, 12.5 plans a second | `24 500 4` | 344 MB | 1.8 to 2.5 s | 13 MB |
| a week, a plan a second | `168 1500 50` | 319 MB | 2.1 to 2.5 s | 15 MB |

`at` takes 0.06 s on that week. The day of 45 MB exports to 518 MB of CSV in 6 s, or to 165 MB of MCAP
in 7 s.

As root, `build/bench/power_cut/power_cut` cuts the power of real ext4 images under a robot and its
archive, 200 times each, and checks every command against what is left.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What a card is sent

| model | settings | plans a second | records | sent to the card | flushes a second |
| --- | --- | --- | --- | --- | --- |
| 350 ms | `images_gb_a_day = 2`, the default | 15 | 340 MB | **7.5 GB** | 16 |
| 350 ms | every image | 15 | 340 MB | 39 GB | 17 |
| 350 ms | `images_mb = 0` | 15 | 320 MB | 6.4 GB | 16 |
| 72 ms | every image | 2.9 | 84 MB | 8.6 GB | 4 |
| 350 ms | `expire_after_ms = 1500`, every image | 5 | 190 MB | 14 GB | 6 |
| 350 ms | that expiry, `images_mb = 0` | 5 | 220 MB | 2.6 GB | 6 |
| none: parked | defaults | 0 | 1 MB | 0.04 GB | 0.1 |

- [Clips](../docs/incidents.md#clips) take 0.5 GB of that budget. With 24 kB frames, the rest keeps an image for about every 3 s of constant driving.
- A standing robot saves up to an hour's budget, and then keeps every image until that is spent.
- Unless the config states a budget, each boot's first 64 MB of images (or `images_mb`, if more) are not counted. So a short trial keeps them all.

The ring is synced every 2 s. When the disk has under a quarter of `images_mb` free, the ring gives up its oldest images, and then takes no more. With
under 400 kB free, it gives up all.
