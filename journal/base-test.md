# A bench test that drives the wheels

Area: bases. Status: current.

## The problem

P1 and P3 rest on `base_timeout_ms`, and only the robot's builder can know it. The manual asked for twenty trials by hand and a film, again after each change of
firmware. A model that tried Leash as a new user also found nothing to help it choose `lag_ms`. A step that is so tedious invites a guess, and a guess that is too low breaks the promises in silence.

## Who may start it

This is the only code in Leash that moves wheels with no plan.

| option | verdict |
| --- | --- |
| a flag such as `--wheels-lifted` | No. It stays in the shell's history and in scripts, and would run again when the robot is on the floor. |
| a typed word, and then any key stops | Not enough. Most robots are reached by ssh over Wi-Fi. If that link drops, no key arrives, and no hang-up for minutes. |
| a key press for each trial | It bounds the harm to one trial, but is 24 presses, and a burst of late keys could run several. |
| a typed word, and then a key that is held | Chosen. A terminal reports no release, but a held key repeats. Half a second of repeats, with no gap of 250 ms and no burst, counts as held. |

The terminal's own Ctrl-Z and Ctrl-S are turned off, since either would freeze the test while the wheels turn. Nothing is printed until the wheels stand, since a write can block.
The test takes the log folder's lock, so it never commands wheels beside a running robot. On the floor each trial heads back toward the start by odometry.
Taking turns forward and backward was the first design, and was wrong: a trial that is paused is repeated, so the robot could have walked off a metre at a time.

## How it stops

The watchdog is the thing under test, so the test cannot count on it. The first trials run at a quarter and a half of the top speed. Every trial ends in a commanded brake,
which starts from the lesser of the last command and the measured speed. Starting from the last command would speed up a base that had already slowed.
A test that is killed, on a base with no watchdog, leaves the wheels running. No software can mend that, so the question asks for an emergency stop.

## How it measures

The default speeds leave the timeout 10 ms of room, and odometry often comes every 20 ms. So the first reading that has fallen is traced back along the steepest slope of the fall.
On 40 random bases in virtual time (timeouts of 40 to 200 ms, odometry every 5 to 20 ms, noise up to 0.005 m/s), the advice was between 1 ms under and 7 ms over the truth.

A first version did the same for wheels that stop between two readings, and so put their timeout up to 20 ms too low. Such a fall now counts from its later reading.

The rise shows how far odometry trails the commands, and that could be taken off the timeout. It is not, since a slow link or driver looks the same as a filter, and those do delay a stop.
So a filter costs speed, and never safety.

A base that is said to read stamps also gets commands whose stamps have timed out, and must stand.

The first version reckoned lower speeds from the stops at top speed, and trusted odometry's stamps. [Both flattered some bases](bugs/bench-test-flatters-a-base.md).

## What was run

The keeper's firmware under QEMU, a ROS node with ideal wheels that reads stamps or does not, and the simulated body of `examples/pillars`. No physical base was. Nor was the real
`diff_drive_controller`: Debian 12 has no `rclcpp`, and conda-forge no `ros2_control`.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### What ends a trial

Give odometry at 50 Hz or more, stamped with its time of measurement. A filter makes the timeout look longer and the brake weaker, so turn filters off for step 2.
Odometry's delay on its way counts against the base too, and the test refuses a delay that blurs the timeout by over 20 ms. Noise of 2% of the speed often makes a steady timeout look as if it varies.

No flag skips the question, and the test refuses to run without a terminal. The wheels start once the key has repeated for half a second, and the first trial is at a quarter of the top speed. Trials go in both directions.

| if | the test |
| --- | --- |
| the space bar has not repeated for 250 ms, or keys come in a burst, as when ssh stalls | brakes, and repeats the trial once the key is held again |
| any other key is pressed, SIGINT or SIGTERM comes, or the terminal closes | brakes and ends |
| a stop, hold or speed limit comes on a ROS topic, the keeper is lost, or odometry ceases for 250 ms | brakes and ends |
| the wheels run too fast or the wrong way, or have hardly slowed 300 ms into the silence | brakes and ends |
| the test is killed by another signal, or its computer freezes | can do nothing. Only the base's own watchdog, or you, can stop the wheels |
