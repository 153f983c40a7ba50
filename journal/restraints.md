# What outlasts a restart

Area: orders. Status: current.

A robot that was killed in a slow zone came back at full speed, since Nav2 says its limit once. One whose base had
overrun came back too, and `Restart=always` made that automatic.

| where to keep it | verdict |
| --- | --- |
| In the log, read back at start-up | The log already has both, but retention deletes it, and a limit is written only as ticks reach it. |
| A shared mapping that the caller stores to | It outlasts a kill with no window at all, but a store to a page under writeback can wait for the disk, and the call is allowed in a signal handler. |
| Write, sync and rename for each change | Three syncs for each change, on the disk that every plan waits for. |
| Save only a lower bound, and raise it lazily | The robot would inherit a limit that nobody set, and a falling limit still syncs at every step. |
| Append a line, and sync when it is steady | An append outlasts a kill, but a power cut lost a lowering of the last 0.5 to 5 s. |
| Save each change of a steady limit, and a lower bound of one that keeps changing (chosen) | No restart finds a higher limit, once one sync has ended. |

The bound is a fifth below the limit, as plans are under a falling one, and gives way to the exact value after half a
second of calm. Jitter between two values at 50 Hz costs three syncs an hour, and a smooth fall from 1 to 0.3 m/s seven. The price is that a
robot which dies while its limit moves comes back slower than it was told. Appending the exact values between syncs would
spare a killed robot that, but a power cut may keep any one of them, and lose a lower one after it.

A library robot with a real relay, server and disk drove for 30 s at 0.5 m/s, at expiries of 400 and 600 (three runs each,
on a shared machine with a fast disk). Slow disks were not measured.

| limit, set at 50 Hz | metres | saves |
| --- | --- | --- |
| none | 14.98 to 15.00 | 0 |
| 0.9 m/s, with 1% of jitter | 15.00 | 6 or 7 |
| swinging from 0.8 to 1.6 m/s | 15.00 | 10 |
| 0.4 m/s, steady | 12.00 | 1 |
| 0.4 m/s, with 1% of jitter | 11.82 to 11.86 | 6 or 7 |

At first a rise was saved only at a change, so up to 5.5 s late where the manual says 5. The first test for that passed
anyway: its changes were evenly spaced, and the fault needs a rise that comes just after a saved fall.

Saves are now so few that the limit is the name of an empty file. A change is one rename and one sync of the folder. That
ended the numbered files, torn lines and compaction that appending needed.

If saving failed, the robot at first drove on under the limit. It now [halts](ros-orders-by-name.md#saving).

## Judging a base by distance

The first check wanted three readings in a row outside a band. Counts that come in bursts broke it both ways: a
filter spreads one burst over five readings, which halted a true base, and unfiltered bursts have zeros between
them, which hid one that was 60% too fast.

The check now sums the distance outside the band while that sum is positive, which tests every window at once.

| rule | outcome |
| --- | --- |
| One allowance of distance | A hub motor's six counts are 3.5 cm, and a 1 m/s² limiter adds only 1.5 cm to a stop from 0.5 m/s. No allowance parts them. Worked out, not built. |
| 6 cm, or any excess that grows for 0.2 s without a break | It finds that limiter, but halted true bases 25 times in 750,000 random moves, all with 3.5 cm counts at 10 Hz. |
| The same, with 1 cm for the unbroken excess (chosen) | No halt in those 750,000 moves, over 15 kinds of base. |

A robot that has been found blocked is not blamed for a bump. Taking any shortfall for blocked was wrong: the zeros
between counts then excused a fast base.

The check used to look away after a gap in the commands. A test of the bridge failed for that reason when the machine
froze, and was made to press the stop again and again. But a freeze is just when a slow stop matters. The last command
is now allowed for 300 ms, and rest is expected after it.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What outlasts a restart

| file | holds | if it cannot be read |
| --- | --- | --- |
| `speed_limit=0.3` | the robot's own limit | the limit is zero |
| `held`, `base_overran`, `base_stops_slowly` | the robot's own hold, and its base's faults | |
| `stopped.TOPIC` | a stop by hand | |
| `restraints.json`, and its draft `restraints.json.new` | other owners' restraints | the robot starts out stopped |
| `model_pin` | the last [`set_model`](../docs/tasks.md#rolling-out-a-model), a few syncs after the call | no model drives until the next pin |
| `vda5050_messages.json` | [a fleet manager's last messages](../docs/vda5050.md#restarts-and-old-messages) | each topic's first message must be dated within 5 s of the robot's clock |
| `ros_publishers.json` | [who gave each ROS order](../docs/ros.md#which-order-counts) | the robot starts out stopped |

A second copy is beside that folder, in `FOLDER.restraints`, and the robot inherits whatever either copy holds. So moving, emptying or restoring
the log lifts nothing. Of the last four files, the later copy counts. If they differ, and neither follows from the other, they count as a file that cannot be read. A copy remembers its last 32 boots for that. Beyond those, `FOLDER.restraints` is trusted, so never restore it alone.
The robot makes `FOLDER.restraints` as it starts. If the robot warns that it cannot, make that folder
yourself, and give it to the robot's user.

- **Quick changes are saved on the strict side.** A limit that changes again within half a second is saved up to a fifth too low, and its rises up to 5 s
  late. After eight quick lifts of a hold, further lifts are saved up to 5 s late.

| file | holds | if it cannot be read |
| --- | --- | --- |
| `frozen_position` | how far it may be from [a frozen position](../docs/orders.md#areas-and-positions), while it has an area's order: a few syncs after it comes to rest, or from 1.5 m on as it drives, and then up to a quarter too far | it is inside every area until its position has moved 0.5 m |
