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
