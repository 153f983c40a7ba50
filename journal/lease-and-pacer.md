# Splitting the guard into a Lease and a Pacer

Area: guard. Status: current.

## The problem

`Guard` had grown to 25 fields and 17 private functions, as ten mechanisms for late commands were woven into the rule for
ticks. One rule had three owners: `Beat` computed times, `MotorLoop` passed them in among the base's senses, and `Guard`
decided. The first two, on which P4 rests in real time, lay outside the coverage and mutant checks.

## What was built

| part | knows | decides |
| --- | --- | --- |
| `Lease` | orders, schedules and ticks | which schedule may drive, its command, and what cuts it |
| `Pacer`, with its `Beat` | the clock, the link, and what the base holds | deadlines, waits, quarters, lost commands and silence |
| `Guard` | both | the order of a tick's steps, and the end of a shutdown |

`MotorLoop` now passes on only what it saw: when `send` began and returned, and what the base said.

| option | verdict |
| --- | --- |
| A pure `due(last, next)`, so that no tick is tried on a copy | Not built. The next command depends on which schedule starts, and that on the time. The loop already kept a copy for deciding again, so it runs the tick once and goes back to that copy if it must wait. |
| All of the Lease's checks before the Pacer's | Simpler, but a schedule that is both too old and late would be logged with another reason. |
| An exact step in place of quarters | A reader could then [not list the candidates](short-steps.md) after a power cut. |

## That no command changed

One program was linked with the old loop and with the new. It ran 100,000 random histories of limits, bases, stalls, slow
links, losses and orders, and hashed the reports and each time of waking. The hashes were equal, over 18.6 million commands,
270,000 shortened steps and 1.75 million freezes. The five exported tables of 24 fleets of the search were equal byte for byte.
So the cost in metres is none.
