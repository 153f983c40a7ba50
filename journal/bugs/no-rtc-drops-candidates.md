# With no battery clock, a reboot struck real commands from the log

Area: logs. Status: fixed.

**Found by** a model testing the logs.

**How it showed.** After a power cut in mid-plan and a start at the same uptime, 17 to 24 of 27 moving commands had no
row at all.

**Cause.** Readers ruled candidates out when the wall clock and the robot's clock agreed that the computer had stayed
up. With no battery both start again together, and so always agree.

**Fix.** Each recap holds the kernel's boot id, and candidates are ruled out only if the next boot has the same. A time
namespace can set the robot's clock back under one id, so the clock's lead over the monotonic one must be the same too.

**Test.** `Afternoon.OnlyAClockThatRanOnRulesCandidatesOut`.

**Cost.** After a restart within 2.3 s of a kill, older logs list candidates that never ran, and their exported times
overlap by that much.
