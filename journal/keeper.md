# The keeper: the motor controller's half of the promises

Area: bases. Status: current.

## The problem

The manual said "obey deadlines". But both deadlines were in the board's `CLOCK_BOOTTIME`, which no microcontroller has, so in
practice every real base only knew a timeout. Six known bugs followed from that, each with a proof that the board alone could not
end it: a freeze before the write, a paused ROS base, a stalled reader, a link that quickens, a controller that polls, and a slow serial line.

A model then wrote such firmware for an STM32 from the manual alone. It had to invent a clock exchange, a limiter, a checksum and
odometry. Leash never learnt of a discard, so it ramped on, and the wheels stepped by 0.56 m/s in one tick. With 6 ms more each
way, 347 of 401 commands were discarded, and Leash said "blocked or pushed".

## The design

An earlier prototype, of 40 lines and one axis, rested by 253 ms in 38,000 stops. A timeout base on the same packets still moved at 642 ms.

| question | chosen | passed over |
| --- | --- | --- |
| Whose clock? | The keeper's. The board bounds it from below by each report, so delay only makes a deadline earlier. | Synchronising both ways, as the first firmware did, puts the hard part in each user's code. |
| How much moves there? | Deadlines, envelope and brake. | The whole guard needs frames, epochs and the log's sync. |
| A step or a slew? | It slews, in integers that make the result the same however often it is stepped. | Taking each step at once leaves the envelope to the link's timing. |
| The brake | A target of zero. | Sending the guard's steps: each loss then holds the wheels for up to a tick. |
| The width of a time | 48 bits. | With 32, a command that waited for 71.6 minutes is on time again. |
| The clock's error | Stated by the firmware, and checked against the order of events. | The prototype's fixed 1% makes a crystal brake more gently than it need, and misses a wrong prescaler, the likeliest slip of a port. |
| Framing | COBS and CRC-32C, cut into eights for CAN. | A layout of its own for CAN would be a second parser. |
| Who reads the port? | A thread of its own. | On the tick thread, a report's arrival is known only to a tick, and deadlines lose that much. |
| A process of its own for the guard | No. | A fork would still hold up the user's `send()`, and a frozen program could no longer stop its robot. |

A frame's first byte holds a version and a kind, and a keeper answers a hello of any version. A keeper that takes whole schedules [was tried](starts-between-ticks.md).

## Figures

In virtual time, 19,688 stops on five kinds of link all rested within 253 ms of the lease's end, with clocks up to 1% off. With the
firmware under QEMU and a real robot at 1 m/s, the wheels last moved 270 to 284 ms after the robot's process was frozen, and 252 to
273 ms after a local stop (ten of each).

Metres per server-second in `leash sim`, with 100 robots and 50 servers for 40 s, on one seed. The second column pauses every robot for
11 ms three times a second.

| base | no fault | short pauses |
| --- | --- | --- |
| ideal deadlines | 0.206 | 0.178 |
| keeper, 1 ms each way | 0.207 | 0.179 |
| keeper, 4 ms | 0.194 | 0.170 |
| keeper, 6 ms | 0.184 | 0.116, with 1,892 missed ticks |
| first version, 1 ms | 0.193 | 0.161 |
| first version, 4 ms | 0.166 | 0.132, with 6 missed ticks |

## Wrong guesses

- The first version told the motor loop that a command left when its answer came. The loop then paced steps by the link's jitter and kept a
  margin for it, though the keeper needs neither. That put commands off until they were late. A confirmed command now counts from its write.
- A boot id that repeats makes every report look overtaken. Naming it on one such report accused sound keepers on a link that reorders, which
  the virtual trial found at once. It now takes 250 ms of nothing else.
- A wrong clock was to halt the robot until the keeper's next boot. But a time service can slew the board's own clock by several percent, so the
  halt ends after 10 s of answers that fit. That still stood a sound robot, so [the slew is now measured](bugs/keeper-clocks-and-resets.md).

## What it costs

Users must change their firmware. One unconfirmed command ends the lease, and the robot waits for rest: 300 ms from 1 m/s, and then the ramp.
The keeper could ride a loss out, but the log could not then say which command held. So each command is [sent twice](bugs/keeper-loss-costs-a-stop.md).

Python's `deadline_base` went, since it missed ticks whenever the interpreter was busy. No CAN device or real controller was at hand.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Using a keeper

| key | meaning |
| --- | --- |
| `serial`, `baud = 115200` | A full-duplex device, at 8N1 with no flow control. Slower rates are refused. Leash locks the device, opens it again if it vanishes, and undoes another program's settings within a second. |

### Porting the keeper

The keeper moves each speed toward the last command at no more than the limits, so the wheels trail a ramp's commands by
a tick or two. A full brake is sent as a target of zero. So a stop needs no further frame, and a lost one cannot delay it.

### The frames

A frame is a zero byte, then its fields and their CRC-32C in [COBS](https://en.wikipedia.org/wiki/Consistent_Overhead_Byte_Stuffing), then a zero byte.
Numbers are little-endian. Times are microseconds since the keeper's start, and speeds are signed µm/s and µrad/s.
The first field's high four bits are the version, 1. A hello is `00 06 11 3D 17 48 B0 00`.

| first byte | from | the other fields, with their bytes |
| --- | --- | --- |
| `11` hello | the board, while it lacks the limits or hears no report | none. A keeper answers a hello of any version. |
| `12` command | the board, twice each tick, and once for a renewal | boot id 4, board id 4, number 4, linear 4, angular 4, `accept_by` 6, `valid_until` less `accept_by` 2 |
| `13` limits | the keeper, for a hello | boot id 4; top, rising and falling of each axis, 4 each; `clock_ppm` 2 |
| `15` run-out | the board, on the first two ticks after a lease | as a command, but its speeds are not used: those of the command before it last until their own `valid_until` |
| `16` ease | the board, in an [eased stop](../docs/promises.md#the-eased-stop), or to start a plan that goes on braking | as a command, but no axis speeds up for it |
| `14` report | the keeper, after a command, 6 ms later, and otherwise every 20 ms | boot id 4, clock 6; of the last command heard: board id 4, number 4, verdict 1, age 2; the milliseconds that the speeds needed to rise to the last command taken 1; whether it drives 1; measured linear 4 and angular 4; for each verdict from 0 to 7, a count of discards 1 |

| verdict | the frame was |
| --- | --- |
| 0, 1 | damaged; of another version or an unknown kind |
| 2, 3 | for another boot; from another board, while the last board's command is valid |
| 4, 5 | numbered below the last; heard after its `accept_by` |
| 6, 7 | valid for over 45 ms; over a top speed |
| 8 | taken |

A copy of the last command is ignored, and not counted.

**The clocks need not agree.** A report was stamped before it arrived. So the board writes a deadline as that stamp, plus the
time from the report's arrival to the deadline, less what both clocks could drift meanwhile. Any delay makes the deadline earlier.

### What was tested

No real controller has run the keeper. **Of CAN, only the framing was tested,** over a pair of sockets, and no CAN device.

- `./dev test keeper` runs the example under `qemu-system-arm`, on a pty and on UDP. A real robot drives it through freezes of
  either side, lost, doubled and damaged frames, resets, a slow line, and a wrong or slewed clock.
- The same command runs 23,000 stops from up to 1 m/s in virtual time, with clocks up to 1% off. No command is taken late, no step is
  too hard, and the wheels rest within 254 ms of the lease's end.
- `base = "keeper"` runs the same file in [a scenario](../docs/scenarios.md), and `tools/checks/fuzz` feeds both ends bad frames.

### When a keeper halts its robot

| the console says that the keeper | the robot | mend |
| --- | --- | --- |
| has other limits than the config | does not start, or halts | Make the four rates equal. The config's top speeds may be lower than the firmware's. |
| speaks another version | the same | Build the firmware with this release's file. |
| does not answer | halts after 250 ms | Check power, cable and baud rate. |
| does not confirm its commands | halts after 5 in a row, until 25 in a row are confirmed | Read the round trip in the same line. |
| answers so late that a stall can stop the robot | drives on, but [P4](../docs/promises.md#p4-bounded) then bears only 20 ms less the round trip | Use a faster line. |
| has a clock that is further off | halts until the clock has been right for 10 s | Check the timer, `clock_ppm` and the boot id. A time service that slews the computer's clock is not the cause. |
| is taking commands from another program | halts | Stop that program. |
| discarded 2 as late, was reset, and so on | drives on | This line sums up the last 10 s at most. |
