# Recording incidents

Area: logs. Status: current.

## The problem

A simulated robot touched a pillar, and its log could not show where it had been. The log had commands and plans, but no pose or odometry. Images were kept only for admitted plans, so a stopped robot
had none, and none reached the archive. An export took one robot, and `rosbags` refused it. A net that was replayed by hand differed from its own log by 0.095 m/s, and another net by 0.126: the replay could not tell them apart.

## Where the track goes

| option | verdict |
| --- | --- |
| only in clips | The other robot of a collision often has no halt, and so no clip. |
| files of its own | They need their own archiving, retention and verdicts. |
| **records in the log, which start no sync** | Chosen. They cost about 30 MB in a whole day's driving, and 1 MB parked. |

A point rides with the next plan's batch. It starts a sync only if the robot takes no plans, so no plan can queue behind one. The price is that a robot which waits for its turn logs a push up to a minute late.

## Clips

Writing every frame to the card all day would be 31 GB of 24 kB frames. So frames wait in memory, and one clip of 30 s sent a fresh ext4 13 MB (`bench/card_writes.py --mark`).

- **Budget.** A safety scanner may stop a robot hundreds of times a day. With one budget those stops would leave nothing for the collision, so halts may use only half of the savings. The savings are rebuilt from the files on the disk,
  so a crash loop gains nothing but a mark's clip. A start does refill the savings if the clock is not yet set, or if a small `clips_mb` or a full disk has deleted the recent files.
- **Finding halts.** The first version used the status, which is told once for each batch of tick reports. By reading, a parked robot's press of one tick could fall between two. Each report is now watched. The ROS bridge's halt at each start made a clip too, until the robot had to have run free first.
- **The log's syncs.** They share the card, so a clip is written 128 kB at a time, with rests four times as long. With a clip's sync stuck for good, a real robot drove on, in bounded memory. The effect on a real SD card was not measured.
  On an imitated one (one sync at a time, of 8 ms and 4 MB/s), a robot with 59 kB frames at 30 Hz drove 0.50 m/s before and during a clip. A ring with no budget cost it more: 0.44 m/s throughout.
- **The archive.** At 64 kB/s a clip takes three minutes, and the archive is promised to be a minute behind at most. Sent as one segment is, a clip would have broken that. So clips go in parts, 20 s at a time, between calls for the log.
  A stop of a whole site would have 60 robots of one cell send 30 Mbit/s of clips, so clips slow down while the relay calls the cell full. That case was not run at scale.
  Four real robots that nearly filled a link of 6 Mbit/s lost 4% of their metres in the 90 s after a mark, in one run: each return to the full rate overfills the link for a moment.

## Export

`--mcap` of 0.4.0 stays as it is, since programs read its JSON. `--rosbag` uses only standard types, so that no package has to be built to open it. Plans are JSON in a string, as on the bridge's own topics.

## Replay

The robot keeps the observation as it sent it, and not a list of known fields, so an input that is added later is replayed too. The seed comes from the boot and frame. The relay's reading of an answer depends on the
robot's profile, which is kept with the frame, and for waypoints on the frame's age and the robot's speed, which the plan now carries into the log. With a policy whose steps hash every input, both kinds of output replay with no difference at all.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Budgets and incomplete clips

A robot saves up to a fifth of a day's budget, and keeps that count through a restart. Halts may spend only half of the savings, so routine stops leave room
for marks. With the defaults, halts get four clips in a row, and then one in 47 minutes. A mark after a halt's or takeover's clip always gets its own.

| cause | effect |
| --- | --- |
| The card is slower than the camera. | The clip's first seconds have gaps. During one write, only 24 MB of new frames can wait: nine raw 720p pictures. |
| The disk has under 32 MB free. | Clips are deleted to make room for the log. |
| The robot lost power, or was killed. | Frames that were not yet written are lost. |
| The robot exited. | It writes the frames, and gives the archive 2 s. It sends the rest at its next start. |
| The robot's [radio is short](../docs/cameras.md#size-and-quality). | Clips go to the archive twenty times slower. If they still cost robots turns, lower `archive_kb_s`. |
| The robot has sent half of its `max_gb_per_robot_day`. | The archive takes only its records. |

### The JSON MCAP

| topic | schema | holds |
| --- | --- | --- |
| `/leash/command` | `leash.Command` | `tick`, `v`, `w`, `source` and `frame` of each confirmed tick |
| `/leash/unconfirmed` | `leash.Command` | the other ticks' candidates |
| `/leash/plan` | `leash.Plan` | each plan that started: origin, age, steps, named values, and how many times it was `slowed` |
| `/leash/events` | `foxglove.Log` | each record in words, and damage |
| `/leash/image`, `/leash/view/NAME`, `/leash/goal` | `foxglove.CompressedImage` | what the ring still has |
