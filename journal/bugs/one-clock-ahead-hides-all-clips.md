# One boot's wrong date hid every robot's clips

Area: logs. Status: fixed.

**Found by** a model testing the logs. `log clips * --from 14:00` searched tomorrow, and did not say so.

**Cause.** A time with no date went by the latest time of any boot.

**Fix.** Each log's newest boot gives its day. If the logs' days differ, the command says which day it read.

**Test.** `Folders.ATimeWithNoDateIsOnTheDayOfTheNewestBoot`.
