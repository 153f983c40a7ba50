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

**Test.** `tests/known-bugs/record/lost-command-spends-time-p3-lacks.py`, which is expected to fail. Leave 20 ms of the
300 unused to avoid it.
