# A remote stop node could hide a radio's queue, or be missed for its clock

**Found by** models testing the fix of [queued falses](queued-falses-drive-through-stop.md).

**How it showed.** With a clock 5 s ahead, the robot drove on falses that were 1.3 s old. From a node that had answered
no ping, if only because the first two were lost, it drove on any. With a clock 3 s behind, a 2 Hz node on a sound
radio halted it 6 to 19 times in 30 s. That last was never released.

**Cause.** A word's stamp was read as if its clock were true, within a second of the last answered ping. With no such
ping, the word counted as current.

**Fix.** No clock's setting counts. A word has waited as much longer as it took than its node's quickest, or as long
as the last ping took, if that is more. Pings still bound that, which also follows a step back. With no answered ping,
no word is current.

While every ping is lost, up to 1 s of words can still hide a wait, if the clock steps forward just then, or if no word
has ever come quickly. Nothing that arrives shows it, and a shorter allowance stops robots on a lossy radio.

**Test.** `DatingTest.AClockThatIsAheadHidesNoShortQueue`, `DatingTest.NoWordIsCurrentFromAnotherComputerThatAnswersNoPing`,
`DatingTest.AFewLostPingsAgeNoWordWhoseClockIsBehindOrHasSteppedBack`.

**Cost.** A stop node on another computer holds the robot while pings take 0.8 s (0.4 s at 2 Hz), and for good if it
answers none. RTPS requires the answer, but the bridge pings only over UDP and IPv4.
