# The audit states rules, and reads one robot at a time

Area: lab. Status: current.

## The problem

A checker that calls the guard's code agrees with the guard's bugs. One that compares only labels
passes a robot that logs frame 12 while it steers by frame 11's answer. And the audit runs after
every tuning run and every trial of the fault search, so it must be quick at 2 robots and at 10,000.

## How a command is tied to its answer

| option | why not, or why |
| --- | --- |
| Labels only | Misses right labels on wrong steps. |
| Recompute each command with a second limiter | It would have to round as the guard does, so it would be a copy. |
| Demand only that a command lies between the last and the answer's step | A robot that ignores its plan and holds its speed passes. |
| Also demand that 5 µm/s more would break the acceleration limit | Chosen. It needs one formula, the time that an axis takes between two speeds, which P4 uses too. |

Only the last was built. The tests swap in another robot's steps, and the right steps at the wrong
times, under correct labels. Both are caught.

## Missed ticks

Counting each gap in the motors' record looks right and is not: after a freeze the loop runs, but
says nothing until the base has stopped, so a freeze of 5 ticks would count as about 18. Believing
the log's own count would let a hung loop excuse itself. So the physics finds the gaps, and at most
16 silent ticks are allowed after each freeze.

The bare timer records each wake that is over 1 ms late. Letting all of those excuse a tick would
excuse nearly anything on a busy host, so it takes 8 ms, on the same host, at that tick.
[stalls.md](stalls.md) has the one exception.

## Speed

Records are stored in blocks of one robot each, so robots are judged on all cores with nothing
shared, and all sums are integers, so the report does not depend on the threads' order. 95 million
commands took 4.6 s on 32 busy cores, and 14 s and 25 s on eight of them with the machine far
overloaded.

## What was wrong at first

- With a servers' machine left out, every command would have been called misattributed. A node that
  never started is now an error in the input, not a verdict.
- A wait's first metre counted from the trip's start, which no exported table holds. The first row
  is at most 2 cm from it, but that shifts every later mark: a recomputation from `motors.csv` and
  the report differed by 0.9 s in the longest wait. It now counts from the first row.
- P2 looked at frames alone, so a newer frame under an older epoch passed.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Kinds of base

- A `timeout` base may keep a command for its timeout from the arrival, which may take 12 ms plus any recorded stall. A `stamped` one may keep it for 10 ms past its deadline. No command may pass such a base's top speed. Its rest
  is timed exactly, and not by the next row. If it drives through a short freeze, its lease lasts until the next
  command or the expiry, and that command must brake.
- Each command is judged from the wheels' speed, and from the command of the tick before. A `stamped` base's limiter lets no wheel jump to a command, so its wheels'
  own speeds are held to the rates, and a stop lasts until they rest.
- A `keeper` ramps its own wheels, so their speeds are judged as well as the commands, against the rates and the full brake from the expiry. Its jolts are counted at the wheels.
- A stop's first step may be a blend: no faster than a full brake from the expiry leaves at that tick's end. Both the camera and the log must allow that expiry.
- A renewal, which has no `tick` in `motors.csv`, must repeat the last command for at most one more tick, for a newer plan that is fresh and logged. Only a keeper may get one while it brakes.
- On all three, a plan's age at its start and a stop's end count from when a command arrived.

### Speed

On 32 AMD EPYC cores, auditing 400 robots for 60 s takes 0.25 s, and exporting them 1 s. Auditing 10,000
robots for 190 s takes 4.6 s and 1.1 GB.

### What a stall excuses

Nothing excuses two commands that are too close. A step of the brake may be
[shortened](../docs/ticks.md) only if the time since the last command was too short for a quarter more,
both when it left and 7.7 ms into its tick, or at the lease's expiry. Only a recorded stall waives the first, since that may have come after
the step was chosen. One stop may be short by a whole step in all. Logs alone must state that time. Nothing passes for an
ease once the log says that the full brake began.

### What breaks a promise

The limits are the scenario's own.

- **P1:** by the camera's record, a plan starts after `accept_within_ms`, or a planned tick ends or stays
  valid after `expire_after_ms`.
- **P2:** a plan starts that is not for a newer frame, comes back after braking, or is of an earlier epoch.
- **P3:** the robot brakes too gently, or still moves 300 ms after its lease. A moving command is valid
  for over 40 ms.
- **P4:** a command is too fast, or over a `speed_limit` fault without braking fully. A change of speed
  exceeds one tick's, or needs over 1 ms more than passed between any two commands. A tick is missed. A
  robot crashes, or gives no command within 10 s.
- **P5:** the log lacks a command, confirms one that was never sent, or credits it wrongly. The named
  relay and server must have sent that plan, and the command must head for it as fast as the limits allow,
  given the logged speed limit and [margins](../docs/ticks.md).

### report.json

- `failovers`: for each fault of relays, their `robots` and `robots_stopped`. `without_lease_ms` is over each
  robot's longest time without a lease in the next 5 s, and `before_ms` in the 5 s before. A gap that touches those
  seconds counts whole. Both include waits
  between turns, but not a new instruction's first second.

### Logs alone

A deployed robot's confirmed ticks are judged by its logged limits and plans. No missed tick is excused,
since a log cannot show whether the host stalled. A command that the base's controller read too late counts as one. Nothing is written. Folders that have a boot in common are read as one log, and links are followed. The report lists what logs cannot show, such as when commands left.
