# One robot's large frames made the others crawl

Area: blame. Status: fixed.

**Found by** a model stressing the system.

**How it showed.** Frames of 480 kB could not cross 10 Mbit/s in time, and three other robots kept a quarter of their speed.

**Cause.** Each such frame filled the link. Its lateness was put down to the path, and its robot was forgiven whenever small frames made the path seem quicker.

**Fix.** Frames that are four times as large as the server's last timely one, and keep being late on their way, are the robot's fault. Two more end its turn,
and its trials thin out to one in 10 s while its frames stay that large.

**Test.** `Paths.FramesThatCannotReachTheServerInTimeCostOtherRobotsLittle`.

**Cost.** Once the link is widened, that robot can stand for 10 s more.
