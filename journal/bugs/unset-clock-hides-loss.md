# On a board with no battery clock, a lost boot passed as sound

Area: logs. Status: fixed.

**Found by** a model attacking the fixes to the log.

**How it showed.** With each boot starting in 1970, nine of nine questions about a lost, emptied or deleted boot
exited with 0. So did `--to` alone, for a time before the oldest segment.

**Cause.** A gap was taken to end at the next boot's first anchor, so it ended before it began, and held no time. Only
`--from` was compared with the oldest record.

**Fix.** A gap ends at the next boot's start by the clock that that boot ended with, if that is later. One that still
runs backward may hold any time. `--to` counts where there is no `--from`.

**Test.** `LogAt.ALostBootIsNamedThoughEachStartsIn1970`.

**Cost.** Nothing measurable.
