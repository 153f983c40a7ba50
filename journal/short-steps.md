# A shorter step in place of a longer wait

Area: guard. Status: current.

## The problem

After a late command, P4 makes the next wait until its step is allowed. A ramp at the full rate then stayed late to its
end, so the next stall found less than 12 ms of room, and a brake could begin after its lease's expiry. 0.3.0 avoided
both by sending the step too soon.

0.3.0's manual said three things: each step of the brake is whole, a tick is put off by 7.7 ms at most, and a stall of 12 ms
costs no tick. None can be had with the others once no stall excuses a pair. A whole step needs 20 ms, less P4's 1:

| whole steps, with stalls of 12 ms in ticks 1 and 3 | tick 1 | 2 | 3 |
| --- | --- | --- | --- |
| ms into its period that the command leaves, under P4 | 12 | 11 at the soonest, which is over 7.7 | 23, so the tick is lost |
| in 0.3.0 | 12 | 0, which is 12 ms too soon | 12 |
| with a quarter left out | 12 | 6.1 | 18.1 |

Lateness never shrinks while steps are whole, and P4 allows no longer step. So one of three must go: the envelope, the beat, or
whole steps. The first two are what users were promised, along with rest in 300 ms and every command in the log. All four hold.

## Options

| option | verdict |
| --- | --- |
| Wait, and excuse stalls that add up | What there was. It breaks P4's 12 ms, and eased both judges. |
| A fixed slack in each step of the brake | Every stop grows longer. P3 leaves room for 1.4 to 2.2 ms a step, and two stalls of 12 ms on successive ticks need 3.1. It does nothing for a rise. |
| The schedule's measured slack in its brake | It suits an uneven link, but comes too late for a first stall. |
| Repeat the last command for a tick | It loses up to 12 ms more than the stall did, and keeps a plan's speed past its expiry. |
| Exactly the step that the time allows | It loses nothing, but after a power cut no reader could list the candidates. |
| Play the rest of a plan late | Its commands would not be durable for their ticks, which P5 demands. |
| **Leave out quarters of a step of the brake, four at most** | Chosen. |

The first five were worked out on paper, and not built.

## The rule

A tick waits for its step until 7.7 ms into its period, or the lease's expiry. If that is not enough, it brakes by the
longest of 15, 10 or 5 ms of the full rate that is allowed by then. In real time that is the brake which waiting would have
given, to within a quarter. The log has the step as a resumed `Brake`, and a power cut leaves five ramps from each tick
and not one.

A plan's command that the base reports late may be leaving just now, or never. So the next may be short, but must
[at least undo](bugs/lost-commands-draw-stop-out.md) what that one added.

So any three stalls of 12 ms in one stop cost no tick, and a link that loses 1.7 ms a step costs none.

## What it costs

- Without stalls or an uneven link, nothing: no step is ever shortened.
- A stall of over 8.6 ms in a full rise now ends the lease, as does one of over 3 ms on the last tick of a lease that
  has little to spare. In `tools/outside/scenarios`, `brief-stalls` went from 806 m and a lost tick to 802 m and none, and
  `short-freezes` from 697 m to 701.
- A stop can last 20 ms longer, which is 2 cm from 1 m/s, and only after commands were that late. The search found
  that a freeze could then bring rest at 300.003 ms, so such a stop's commands lapse 1 ms sooner, as an eased one's do.

## How a short step is judged

At first the judges of real processes took any short step, since the loop timed a command by the end of `send()`, and no
record showed that. Now the lab's base says that a command left at its stamp, so the record has all that the loop knew. Every
judge accepts a short step only if a quarter more did not fit: not when it left, and not at 7.7 ms or the lease's expiry. A
recorded stall in that tick waives the first, as it may have come after the step was chosen. The log states the time
that each such step had, and logs alone are held to it. `Stops.AStepIsShortOnlyByWhatTheRecordShowsThatItHadNoTimeFor`,
`LogsAlone.AShortStepMustSayThatItHadNoTimeForMore` and `SHORT_STEPS` in the outside check doctor records to show that.

## What no sender can do

Time that a late command has lost never comes back, since P4 bounds each step by the time since that command. P3 gives a
stop 300 ms, of which a base's timeout or an ease can take all that the ramp leaves. There a tick still waits, so a second
stall costs it, and the next goes on with the brake. Letting that command through would break P3 if the board then froze.
With a timeout of 50 ms and a ramp of 250, a freeze after a prompt command brings rest at 280 ms. Two stalls of 12 ms make that 303.
Refusing such settings would refuse both that the manual gives, and would leave 1 m/s no timeout at all, since the least is 40 ms.

An ease at first allowed no short step. But a stop that has left its ease for the full brake is ahead of it, and may use that lead:
a command that is no faster than the ease's keeps every bound that the ease does.

Likewise, if a lease's last command and the brake's first are both held up between decision and write, for over 21 ms
in all, no step suits both P4 and a base that has braked since the expiry.
