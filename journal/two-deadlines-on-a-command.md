# A command carries two deadlines

Area: guard. Status: current.

## The problem

At first a command had one time, `valid_until`. The base discarded a command that came after it, and
braked from it if no other came. Everything else was checked by the guard at the start of the tick. But
the board can freeze between that check and the write to the motors, and two promises broke there:

- **P1.** A run of real processes at expiry 1,500 started a plan from a frame 500.001 ms old. The guard
  had checked the age microseconds earlier, and the tick grid put a third of all frames' last ticks at
  499.7 ms.
- **P4.** The simulator's search froze a robot for 21 ms before the write of a plan's first command. The
  last lease had just ended, so the base had braked by itself to 0.917 m/s. It then took 1.0 m/s at once.

The property test of the time had passed. Its judge measured a plan's age at the start of the tick and
compared each command with the last command, not with the base, so it shared the guard's blind spot. The
Spin model still cannot see this: its ticks are atomic.

## Options

| option | result |
| --- | --- |
| Check again after the write | Too late: the motors have the command. |
| Cap the first command's `valid_until` at 500 ms of age | It must then last to the next tick, so a plan would have to start by 480 ms. On `real-board.toml`, plans start at 420 ms on average and at 494 ms at p99, so that band is in use. It does nothing for P4. |
| A second time, `accept_by`, 3 ms after the last command lapses | Nearly no dip in speed, but a base on a serial line would lose many joins between leases, and each loss is a full stop. |
| A second time, 19 ms after the last command lapses | The base has braked for less than one tick, and only a freeze can trip it. |

## The choice

The last, and a plan's first command is also void once its frame is too old to start. A plan needs 2 ms
to spare, so that an ordinary write does not meet that limit, and the tick grid leaves room for them.
The guard treats a write that ends after `accept_by` as a freeze.

The property test now judges by the time of arrival, and aims freezes at first commands. Removing the
cap on the first command is one of the mutants that it must catch.
