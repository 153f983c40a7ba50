# Cards that always state 6 Mbit/s filled an empty cell

Area: radio. Status: open.

**Found by** a model testing Leash against what real Wi-Fi cards report. Five such cards among twelve made all robots take turns.

**Cause.** A frame's air came from the stated rate alone. The cell's correction follows the median frame, so it missed a minority.

**Tried.** A robot's rate was at least 60% of what its own last frames' times showed, and the twelve real robots drove 100% of their way. But three real tests
fill a cell only by stating a low rate on loopback, and they failed. They need a link that is really slow before [the patch](../paths/frames-refute-stated-rate.patch) can return.

**Test.** `Cell.DISABLED_BooksARobotByItsStatedRateOnlyIfItsFramesBearThatOut`, and the script.
