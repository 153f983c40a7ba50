# Resting a base that only knows a timeout within 300 ms

Area: bases. Status: current.

## The problem

With a timeout of 50 ms and the default brake, the timeout and the ramp from 1 m/s fill all of P3. Any lateness in the stop then made it late:
[a loss, a stall and a freeze](bugs/lost-command-spends-time-p3-lacks.md), [an uneven link](bugs/lost-brake-crowds-steps.md), or
[one late read](bugs/polled-base-loses-rest-of-brake.md). Each mend had bounded one more fault. No scenario ran these rules, since the physics obeyed every deadline.

## Options

An earlier prototype ran each with real processes. Cells are the latest rest, in ms, of 6 to 19 stops.

| | 0.4.0 | test each command | 20 ms to spare | both |
| --- | --- | --- | --- | --- |
| a loss, a stall and a freeze | 310 | 260 | 290 | 291 |
| a loss, on a link of 0.5 to 5 ms | 319 | 265 | 298 | 293 |
| that link, and no fault | 303 | 293 | 244 | 244 |

Both were built. The test alone holds for any number of faults, but leaves every uneven stop from top speed to the timeout, and logs missed ticks. Spare time
alone covers one loss and one stall. Refusing limits with no spare time would have stopped every config of 0.4.0 with default limits, so plans are slowed instead.
A timeout over 260 ms leaves no room for a ramp, so it keeps a top speed of one braking step, which needs no braking command.

Two things differ from the prototype.

- It tested a command when that was decided, so a stall before the write ate the 12 ms that the link was promised. The test is now at the last look at the clock.
  The price is that a third stall of 12 ms in one stop from top speed costs a tick. Leaving out fewer quarters cannot buy that back: the ramp is as far behind either way.
- It withheld the rest of the brake even after a write had itself been frozen for 135 ms. That base already holds a command from which it cannot rest in time,
  and only more commands help. An older test caught that.

`spec/timeout.pml` gained lost commands. Without the test of each command it now breaks P3. In virtual time, 20,000 stops with up to half of their commands lost or
stalled, on links of up to 12 ms, all rest in time.

## What it costs

Metres per server-second in `leash sim`, over 60 s, as the mean of seeds 701 and 702. 0.4.0 cannot simulate such a base, so its row is a base that obeys deadlines and states
the timeout. That has the same leases, and its top speed is 1 m/s.

| base | `empty` | `strict-board` | `batching` |
| --- | --- | --- | --- |
| deadlines | 0.225 | 0.072 | 12.0 |
| keeper, 1 ms each way | 0.221 | 0.071 | 11.8 |
| 50 ms stated, 0.4.0 | 0.097 | 0.0033 | 9.21 |
| 50 ms stated, now | 0.097 | 0.0034 | 8.97 |
| timeout of 50 ms | 0.097 | 0.0036 | 8.51 |
| stamped, 50 ms | 0.070 | 0.0022 | 7.79 |

So the lower top costs 5% where robots reach it, and nothing where leases are too short for that. The other 3% on `batching` is not the guard's: with no new key, a
scenario's commands were byte for byte those of 0.4.0 just after this change.

A stamped base was at first driven as a timeout of 60 ms, as in that table. It now gets [its deadlines in the stamp](deadline-in-the-stamp.md).

## The ease

An ease from top speed used every tick of P3, so two short stalls late in it cost one. It is now planned shorter, in time and in distance, and shortened steps may fall
back to the old ease. With `stop_within_m = 0.15`, as metres per server-second and jolts a metre:

| | `empty` | `strict-board` | `batching` |
| --- | --- | --- | --- |
| full brake | 0.225, 5.6 | 0.072, 11.3 | 12.0, 3.7 |
| ease of 0.4.0 | 0.238, 1.1 | 0.118, 1.3 | 12.1, 0.7 |
| a whole tick unused | 0.229, 2.2 | 0.113, 2.3 | 11.8, 2.4 |
| **half a tick unused** | 0.234, 1.6 | 0.115, 1.6 | 12.1, 1.4 |

A whole tick was dearer than was guessed. From 1 m/s the old ease had three gentle steps, which covered most gaps between leases, and that left one. Each share was then
given stalls of 12 ms on each tick of an ease, from 19 speeds:

| left unused | the base obeys deadlines | timeout of 40 ms |
| --- | --- | --- |
| a tick, in distance alone | two stalls cost a tick | not run |
| half a tick, in time alone | two cost a tick where `stop_within_m` binds | two cost a tick |
| a quarter | two fit, and the ramp then runs 17 ms late, on paper; on `batching`, as many jolts as with half | two cost a tick |
| half, or three quarters | two fit, and three cost a tick | two cost a tick |
| a whole tick | three fit | two fit |

So an ease leaves half a tick, or a whole one under a timeout. The price is that a third stall in one eased stop can cost a tick.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### descriptor_base

| `fd` | a command has left when | a controller that only knows a timeout |
| --- | --- | --- |
| a serial port, pipe or Unix socket | the queue is seen empty, less the usual wait for that | may use it. Use no flow control and no Python reader, since one command can wait in the queue |
| a pty, UDP, TCP or another device | it is written, and TCP has sent it. Leash sets `TCP_NODELAY` | is refused, since stale commands could pile up unseen |

- A command that has not left by its `accept_by`, or by the next tick, is logged as missed, and ends the plan.
- Only a pipe or Unix socket shows that a controller is there. On any other port, the robot brakes as `base_unwatched` while odometry is overdue:
  by three of its usual gaps, from 0.1 to 0.2 s. A shorter outage goes unseen, so have the controller limit its own acceleration, or use a keeper.
- The program must call `add_odometry`. Rest is a reading under 250 ms old, within `rest_speed` (0.01 m/s) and `rest_turn_rate` (0.02 rad/s).

- If a controller that only knows a timeout leaves a command in the queue until the wheels should have stopped, Leash queues a zero behind it.
  If such a controller usually leaves commands there for over 12 ms, plans must start that much sooner.
