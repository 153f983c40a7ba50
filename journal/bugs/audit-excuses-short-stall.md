# The audit excused a missed tick for a stall that must cost none

Area: lab. Status: fixed.

**Found by** a model testing what operators see.

**How it showed.** A timer that was 9 ms late excused skipped ticks, though P4 says that 12 ms cost none. So did five
stalls of 3 ms.

**Cause.** Its threshold was 8 ms, and it had further excuses for rows of short stalls and for a plan's age limit.

**Fix.** One rule replaces them, as in the outside check: a pause or a stall of 8 ms, and over 12 ms in all. Earlier
stalls count only while a ramp still runs late.

**Test.** `Bounded.NoStallOrPauseOf12MsExcusesATick`, `StallsAddUpOnlyWhileARampRunsLate`.

**Cost.** None.
