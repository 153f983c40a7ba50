# Timing real stops from odometry

Area: bases. Status: current.

## The problem

[A loaded robot took 0.53 s to stop](bugs/loaded-robot-passes-for-well.md), and nothing halted it. With `lag_ms = 60` it would have halted, but no figure told
anyone what to set. The defaults must still pass motors with a time constant of 100 ms behind a mean of 100 ms, at 10 Hz, with noise or with counts of 3.5 cm.

## Options

| option | result |
| --- | --- |
| The time until a reading shows rest, against 300 ms plus the lag | On paper: a sound base with 200 ms of lag shows rest after up to 550 ms at 10 Hz, and the loaded one after 490. They overlap. |
| The stop's distance | On paper: 26.5 cm loaded, and 27.5 cm sound with 150 ms of lag. |
| Learn the lag from rises | Not built. Weak motors lag in a rise too, so the worst bases would earn the most excuse. |
| A line through the fall's 80% and 20%. Lag moves it, and a load tilts it | 1,982 false halts. |
| That, but no flatter than the distance after the 80% allows | 356 false halts. |
| That, less 0.8 s times the odometry's roughness in the second before | **No false halt.** 16 stops were marked too slow. |

The last three rows are 30,000 stops on each of the 17 sound drives of `tests/host/following_check_test.cpp`, from random speeds. The first two of them halted at
80 ms of excess, and the last at 60. All 200 loaded bases halt in their first stop, on either axis, at 10 and 50 Hz, and the time is within 30 ms.

The wrong guess was that one stop's shape is enough. At 10 Hz, counts of 3.5 cm can read 1.05, 0.7, 0.7, 0.35, 0.35, 0 on a sound base, which is a loaded
robot's fall exactly. Only the readings before the stop show that this odometry is rough. Nearly all the false halts were on those counts.

## Stops that follow a plan's own slowing

Those drives all stopped from a steady or rising speed, with the full brake. A second model of the base gave 24 kinds of odometry ten kinds of ride, and found
[false halts](bugs/slowing-plan-passes-for-slow-stop.md). The cells are halts in about 660 eased stops, each after a plan that slowed at 0.75 to 3 m/s².

| the fall is timed from | motors of 100 ms, mean of 100 ms | 180 ms late, at 10 Hz |
| --- | --- | --- |
| the highest reading near the lease's end | 18 | 118 |
| that, but no more than the last command | 0 | 5 |
| that, in the command's direction, and only if the command is fast enough to time | 0 | 0 |

Two rarer halts remained. A lagging hump from before a short lease was taken for the stop's start, so the peak is now sought before the lease's end only if the speed
was already falling. And coarse counts are a larger share of a slow stop than of the ride before it, so roughness is a share of the stop's own speed. After
that, no odometry within `lag_ms` halted a robot in about 27,000 stops each, with bursts, jitter, losses, reversals and turns. A mean of 330 ms under `lag_ms = 300` still
blurred a short, slow lease into the brake before it, twice in 733 stops. So one stop from under 4.5 times the noise no longer halts a robot alone.

Taking the commands' own roughness off the odometry's was built, and lost. On a ride that is all jolts, it halted a base of 530 ms in 81% of its stops, against 47%, and
one of 470 ms in 27%, against 1%. But it also halted sound bases at the edge of `lag_ms`: motors of 100 ms behind a mean of 200 ms went from 0 to 26 times in 493 eased stops.

## Roughness that was commanded

[Uneven plans excused every slow stop](bugs/uneven-plans-excuse-slow-stops.md). So the commands' bends are now fitted to the odometry's, at the best delay within `lag_ms` and
the best share, and only the rest is roughness. Unlike a subtraction, a fit cannot hide noise that has nothing to do with the commands. False halts are those of the 17 sound
drives on four rides: steady, slowing before an ease, uneven, and all jolts. The last two columns are the mean stops to a halt on the uneven ride, at 50 Hz with noise of 0.01 m/s.

| rule | false halts in a million stops | a base of 530 ms | of 470 ms |
| --- | --- | --- | --- |
| every bend is roughness | 0 | none in 100 | none in 100 |
| the fit, and a stop that only the doubt excuses adds 15 ms | 47 | 1.6 | 4.2 |
| that, with more doubt after a plan that slowed | 37 | 1.6 | 4.2 |
| the fit, and such a stop adds 5 ms | 10 | 1.6 | 5.4 |
| **that, with more doubt after a plan that slowed** | 4 | 1.6 | 5.4 |

The false halts that remain are on counts of 3.5 cm at 10 Hz, and on noisy turns that reach only 60% of their commands.

## What it does not find

- At the default lag, falls of up to about 430 ms, which a filter could explain. A lower `lag_ms` finds them, and the export now shows what to set.
- Stops that a fresh plan cuts short, or follows within about 0.2 s of rest. At expiry 500 that is most.
- Stops from under three times the noise, and wheels that slide.
- A ride that is all jolts is still a little rough, so it needs one or two stops of 530 ms, and three to five of 470.

It changes no command of a sound robot, so it costs no metres.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### A base that does not follow

The promises are about commands, and a base with its own limiter stops later than the log says. So odometry
must lie between half the slowest command of the last `lag_ms` (200) and a tenth over the fastest, give or take
`speed_noise` (0.08 m/s) or `turn_rate_noise` (0.3 rad/s). Distance outside that band is summed, so the errors of
coarse encoders cancel. After a gap of over 0.2 s, readings may show the speeds from before it for `lag_ms`. At the
default noise, the robot halts if it is:

- **Too fast,** by 6 cm plus `lag_ms` of travel, or by 1 cm that grew for 0.2 s: a limiter, weak brakes, a slope or
  late odometry. Only a person ends the halt, with `clear_fault()` or a [release](../docs/ros.md#releases) on ROS. One wild reading,
  as from a counter that wraps, is passed over unless a second comes within 3 s.

- **Unwatched,** for a second of driving: its odometry has ceased, or cannot be judged. That is so if a stamp does not rise or is
  over a second old, or a speed is NaN or over 20 m/s or 100 rad/s. The next sound reading ends the halt. A stamp in the
  future counts as now, if it rises at least half as fast as time passes.

### How long stops take

The robot halts once slow stops are over by 60 ms in all, unless a sound stop from such a speed has come between. So a loaded robot that takes 530 ms
halts in its first stop, and one that takes 470 in its second. One stop from under 4.5 times the noise is never enough.
Odometry that bends where the commands did not is rough, and its stops get the benefit of the doubt. A stop that needs that benefit is not sound, and adds up to 5 ms.

### A base that does not follow

- **Too slow,** for 0.2 s and 6 cm: a base that is off or blocked. The halt ends 3 to 4 s later, or 3 s after a push. A blocked robot may
  bounce by 16 cm. If the robot moves further than that, or moves again after it was blocked at two places in a row, it is too fast:
  the base acts late. Pushing or pulling the robot looks the same, so park it, or put its local stop on, before you move it. If it is blocked again before it has driven, wait 3 s too.

### How long stops take

Odometry that is averaged for too long looks like a load. `diff_drive_controller` averages 10 updates, which suits the default `lag_ms` from an
`update_rate` of 100 Hz, or 50 if the motors lag by 50 ms or less. Below that, lower `velocity_rolling_window_size` until it spans 100 ms.
Raising `lag_ms` works too, but lets slower stops pass.

### Turns and gaps

In turns the bounds are 0.225 and 0.04 rad. A [joystick](../docs/ros.md#a-joystick-or-collision-monitor) also trips them.
The defaults allow motors with a 100 ms time constant behind a 100 ms moving average. They find a 1 m/s² limiter
only in a stop from about 0.5 m/s, so keep `lag_ms` short, and still run the [bench test](../docs/bases.md#the-bench-test).

A gap of over 230 ms in odometry hides a stop. After three hidden stops with no timed one between, the robot halts as `base_unwatched` until odometry has had no such gap for 2 s.
