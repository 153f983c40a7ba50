# A lost command, a stall and a freeze in one stop took it past 300 ms (open)

**Found by** a model testing the latest fixes.

**How it showed.** With a timeout of 50 ms at 1 m/s, a command of a plan was lost, a later one was held up for 11 ms,
and the board then froze. The wheels rested after 310 ms.

**Cause.** A lost command may be leaving as the next tick begins, so the brake starts 19 ms behind. That is all the room
that a stop has where the timeout and the ramp fill the 300 ms.

**Fix.** None. Allowing no short step after such a loss was tried. The base then lapses before a whole step is allowed,
so it is sent no brake at all: every lost command gives a stop of up to 300 ms in place of 264, to spare three faults
one of 310. Two more were worked out on paper. An earlier `accept_by` stops no stall between the last check and the
write, and would make each command on a slow link count as lost. Not sending a command that is too late leaves a base
that has a long timeout driving through a stop.

Slack does mend it: with a ramp of 230 ms, the same three faults bring rest at 289.5 ms. Making that a rule was weighed, and
not built. The default ramp is 250 ms and the least timeout 40, so refusing such limits would stop every timeout base with default
limits from starting, the packaged config and both examples among them. Lowering `max_speed` and `max_turn_rate` would
have those robots drop each plan at full speed, and stand. A run-time limit slows plans, but not a turn on the spot, whose
ramp is as long. Raising `brake` would claim what nobody measured. And 20 ms covers one loss and one stall, not more of each.

**Test.** `tests/known-bugs/record/lost-command-spends-time-p3-lacks.py`, which is expected to fail. Leave 20 ms of the
300 unused to avoid it.
