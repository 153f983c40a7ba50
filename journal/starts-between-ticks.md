# A keeper waits for no tick

Area: bases. Status: current.

## The problem

A durable plan waited 10 ms for its first tick, while the wheels braked, and its last 7 ms raised no speed. A millisecond of braking undoes 2.7 of
rising, and a lease on `strict-board` lasts 67. With no ticks and no sync, the ceiling there is 0.156 m per server-second.

## The designs

**A: the board ends the brake at once.** It sends the renewal in mid-brake too, and the keeper slews up to it. A new frame lets the last
command run until its expiry. The guard, the log and its reader keep their 50 Hz.

**B: the keeper runs the schedule at 200 Hz.** One frame carries a plan's first three steps and its expiry. [The prototype](paths/keeper-runs-schedule.patch) runs
only in the simulator, and has no early brake.

Cells are metres per server-second and jolts a metre at the wheels, over 60 s and seeds 821 and 822.

| | blend and renewal only | **A** | B |
| --- | --- | --- | --- |
| `strict-board` | 0.091, 6.6 | **0.106, 4.1** | 0.104, 4.2 |
| `empty` | 0.247, 4.4 | **0.272, 3.1** | 0.269, 3.3 |
| `batching` | 13.6, 2.9 | **13.8, 2.4** | 13.8, 2.4 |
| `strict-board`, on a link of 4 ms each way | 0.088, 6.7 | 0.089, 5.5 | 0.090, 5.7 |
| `strict-board`, frozen for 30 ms each second | not run | 0.064, 7.1 | 0.070, 6.1 |

A won. B waits 2.5 ms for its own period, and gains only when boards freeze often. Its wheels also drive on while a frozen board cannot
pass on a local stop, and no log could confirm what they got. The audit found thousands of breaches in each run of B, and none in A.

## What A needed

- **A tail states the speed as each tick begins.** With commands for the tick's end, as on other bases, A gained nothing: 0.0838 against 0.0835, and 0.0998
  with this change (40 s, one seed). The tick's command had already shed a whole step that the wheels had not, and P4 lets the next command rise only from there.
- **The keeper reports how far its wheels are behind.** A schedule is logged before anyone knows when its sync will end. So it guesses the braking in `lapse_us`, and the next
  schedule corrects the guess. Its first step can take 14 ms of braking, and its tail a tick more.
- **The robot counts fewer metres than it commands,** since a turn ends on its word that it has gone a metre.

## Wrong guesses, and what is left

- The table above was measured before the keeper's report reached the pilot: one line was missing. Leads of 25, 40 and 400 ms all drove equally far, which was taken for
  a flat optimum. The wheels fell up to 0.2 m/s behind, turns ended after 0.7 m, and the longest waits doubled. With that line the metres are the same, and on seed 821 the
  longest wait fell from 50 s to 31 on `strict-board`, from 20 to 17 on `empty`, and from 52 to 34 on the slow link. Leads of 20, 30, 45 and 70 ms now give 0.0985, 0.1002, 0.1012 and 0.1010 (40 s, one seed).
- Telling the relay of the earlier start gained nothing: 0.0993 to 0.0998, against 0.1008 without.
- A lease still loses the link's round trip and one step of the keeper. At 4 ms each way that is the whole gain, so the line should be fast.
- A robot at rest waits for the tick, and a plan with no whole tick left is refused.

## In detail

These details stood in the manual, which keeps only what a user acts on.

### Starts and stops between ticks

A keeper drives a plan from the moment that its schedule is durable until its expiry, and waits for no tick at either end.
Say that a lease expires 7 ms into a tick at 0.50 m/s, and that the next plan is durable 25 ms later.

| ms | the board sends | the log has, in m/s | the wheels |
| --- | --- | --- | --- |
| 0 | a *run-out*: keep to the last command until its deadline | `brake`, 0.500 | begin to brake just before 7 |
| 20 | another run-out | `brake`, 0.448 | brake |
| 32 | a [renewal](../docs/promises.md#the-renewal) of 0.448, for the new plan | a schedule that `renews` | rise from 0.400 |
| 40 | the new plan's first command | `plan`, 0.442 | rise from 0.412 |

The wheels are usually about 0.05 m/s behind a rising command. The keeper reports how far, and the next schedule starts that much more gently.
Each lease still loses the link's round trip, so at 4 ms each way a keeper drives no further than `deadlines`.
A robot at rest still waits for the tick. So does one with `stop_within_m`, whose ease covers short gaps.
