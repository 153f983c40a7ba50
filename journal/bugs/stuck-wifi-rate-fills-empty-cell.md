# Cards that always state 6 Mbit/s filled an empty cell

Area: radio. Status: fixed.

**Found by** a model testing Leash against what real Wi-Fi cards report. Five such cards among twelve made all robots take turns.

**Cause.** A frame's air came from the stated rate alone. The cell's correction follows the median frame, so it missed a minority.

**Fix.** A robot's rate is at least 60% of what its own last frames' times show, up to 100 Mbit/s.

**Test.** `Cell.BooksARobotByItsStatedRateOnlyIfItsFramesBearThatOut`. The twelve real robots now drive 100% of their way.
