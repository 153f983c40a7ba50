# A lost command, a stall and a freeze in one stop took it past 300 ms

Area: bases. Status: fixed.

**Found by** a model testing the latest fixes.

**How it showed.** With a timeout of 50 ms at 1 m/s, a command of a plan was lost, a later one was held up for 11 ms,
and the board then froze. The wheels rested after 310 ms.

**Cause.** A lost command may be leaving as the next tick begins, so the brake starts 19 ms behind. That is all the room
that a stop has where the timeout and the ramp fill the 300 ms.

**What was turned down at first.** Allowing no short step after such a loss was tried. The base then lapses before a whole step is allowed,
so it is sent no brake at all: every lost command gives a stop of up to 300 ms in place of 264, to spare three faults
one of 310. Two more were worked out on paper. An earlier `accept_by` stops no stall between the last check and the
write, and would make each command on a slow link count as lost. Not sending a command that is too late leaves a base
that has a long timeout driving through a stop.

Slack does mend it: with a ramp of 230 ms, the same three faults bring rest at 289.5 ms. Making that a rule was weighed, and
not built. The default ramp is 250 ms and the least timeout 40, so refusing such limits would stop every timeout base with default
limits from starting, the packaged config and both examples among them. Lowering `max_speed` and `max_turn_rate` would
have those robots drop each plan at full speed, and stand. A run-time limit slows plans, but not a turn on the spot, whose
ramp is as long. Raising `brake` would claim what nobody measured. And 20 ms covers one loss and one stall, not more of each.

**Fix.** Both of those after all: [each command is tested against P3, and plans are slowed](../timeout-bases.md) on both axes. The promise is
300 ms, and not 264.

**Test.** `MotorLoopTest.NoLossesStallsOrUnevenLinkLeaveATimeoutBaseMovingAfter300Ms`, and `test_a_loss_a_stall_and_a_freeze_in_one_stop`
in `tests/real/timeouts`.
