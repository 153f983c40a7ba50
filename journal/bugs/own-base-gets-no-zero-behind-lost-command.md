# A program's own base got no zero behind a lost command

Area: bases. Status: fixed.

**Found by** a model that reviewed [the fix for a descriptor's queue](queued-command-moves-stopped-robot.md).

**Cause.** Only `descriptor_base` queued that zero. Any other base that delivered the command late drove on it for a whole timeout.

**Tried.** The guard sent that zero itself, for every base that only knows a timeout. Another model showed two worse bugs on a `descriptor_base`. A robot that
was closing ended before its zero. And the zero jerked wheels that had meanwhile got the lost command. Only the base knows whether a command is still queued, so this was undone.

**Fix.** A program's own base states that, in `left_at()`. So the library asks it again on each silent tick. One zero follows when the wheels should have stopped,
counted from the latest time that the base has given. The guard is unchanged, and so is an exit, which waits 0.6 s longer than that for a base that shows no rest.

**Test.** `tests/real/timeouts/test_stuck_driver.py` and `LostCommandTest`.

**Cost.** None.
