# A remote stop node could hide a radio's queue, or be missed for its clock

Area: orders. Status: replaced by [ros-orders-by-name.md](../ros-orders-by-name.md).

**Found by** models testing the fix of [queued falses](queued-falses-drive-through-stop.md).

**How it showed.** With a clock 5 s ahead, the robot drove on falses that were 1.3 s old. From a node that had answered
no ping, if only because the first two were lost, it drove on any. With a clock 3 s behind, a 2 Hz node on a sound
radio halted it 6 to 19 times in 30 s. That last was never released.

**Cause.** A word's stamp was read as if its clock were true, within a second of the last answered ping. With no such
ping, the word counted as current.

**Fix.** No clock's setting counts. A word took as long as the last ping did, and stamps show only how much longer
it took than the words since. With no answered ping, no word is current. A first version kept the quickest word for
good, and a reviewer's step back of 0.5 s then halted the robot once a second.

**One gap is still open.** If pings begin to be lost, a queue builds and the clock steps forward, all within a second,
the step hides as much of the queue. The same bytes come from a node on a quick radio that has lost a few pings.
Stopping for that too halted robots 22 times in 30 s on a radio that lost a fifth.
`tests/real/ros/test_stop_nodes.py` has that case.

**Test.** `DatingTest.AClockThatIsAheadHidesNoShortQueue`, `DatingTest.NoWordIsCurrentFromAnotherComputerThatAnswersNoPing`,
`DatingTest.AFewLostPingsAgeNoWordWhoseClockIsBehindOrHasSteppedBack`, `DatingTest.NoStepBackAgesWordsOnceAPingHasFollowedIt`.

**Cost.** A stop node on another computer holds the robot while pings take 0.8 s (0.4 s at 2 Hz), and for good if it
answers none. RTPS requires the answer, but the bridge pings only over UDP and IPv4.
