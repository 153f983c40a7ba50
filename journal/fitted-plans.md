# Fitting plans to the robot

Area: models. Status: current.

## The problem

A small net was trained on demonstrations that drove at the robot's limits. A third of its plans had a step over them, by 3% at the
median. The relay dropped each whole, and a standing robot sees the same picture, so the fleet finished 3 tasks and stood for good.
A mock whose steps passed the limit only after 2 s drove 0.3 m/s of 0.95. And each axis rose at its own rate: on a plan with a radius of
1 m, 151 of 583 commands needed under 0.8 m.

## Slowing

The mean speed under a limit of 1 m/s, for steps with 3 cm/s of noise, from 100,000 drawn plans:

| the model aims at | steps in the lease | dropped before | clipped | one factor for the plan |
| --- | --- | --- | --- | --- |
| 0.95 | 5 | 21% | 0.949 | 0.947 |
| 0.95 | 15 | 52% | 0.949 | 0.943 |
| 1.00 | 5 | 97% | 0.988 | 0.966 |
| 1.00 | 15 | 100% | 0.988 | 0.951 |

- Clipping each axis bends the path.
- Slowing each step by itself is about as fast as clipping. But a plan's steps have one length, so it needs resampling, and no single
  number then leads from the log back to the model's answer. It was not built.
- **One factor for the plan** keeps the path exactly, and the log's `slowed` undoes it. It costs up to 4% against clipping.

We meant not to judge late steps at all. But the fake model's bad answers have one value of three times the limit, anywhere, and a real model
that gives such a value is broken too. So a late step drops the plan at twice what the tolerance allows.

A robot of 0.4.0 would log a slowed plan as the model's own, so it gets none. Fleets on the fake model meet no slowing, so it costs them no metres.

## A rise on the plan's curve

Metres against rises axis by axis, in simulations of 60 s. The last row has four seeds, and the others two.

| rule | keeps the curve | `empty` | `strict-board` | `uneven` |
| --- | --- | --- | --- | --- |
| the turn waits for the speed | only if it is wider than 0.5 m | -0.3% | -1.3% | +0.4% |
| the speed waits for the turn | only if it is tighter | -0.6% | -0.8% | 0 |
| each waits until the other has the same share of its target | yes | -2.2% | -7.0% | -1.7% |
| **the turn waits, and the speed only rises no faster than the turn could** | yes | -1.1% | -2.9% | -0.4% |

We guessed that the two halves' costs would add. They do far worse, probably because a turn that waits leaves a heading error, the next
plan asks for more turn, and then the speed waits too. The chosen rule never stops the speed for a turn that is behind.

`batching` and `failover` lose nothing. `empty`'s stops rise from 87 to 90 in 100 m, and `strict-board`'s longest wait from 34 to 38 s. The fake
model plans for rises axis by axis, so it gains nothing from the rule. A start on a circle of 1 m no longer turns 3 degrees too far.

## Steered bases

The guard cuts the turn rate, since only it sees each command. A brake stays axis by axis, as a base's own does. That never tightens a turn
past the radius if `turn_brake` times the radius is at least `brake`, so other limits are refused. An eased stop could, and is refused too.
