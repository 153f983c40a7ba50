# Robots stay with a relay whose path loses every frame

**Found by** a model testing the wire. Three robots stood for 40 s beside a sound standby.

**Cause.** A robot judged its relay by heartbeats alone, and nothing told it that its frames were lost.

**Fix.** Echoes name the newest frame that came. That script's short queue now passes frames [in parts](../parts.md). If
nothing large has arrived through 1.2 s of echoes, the robot moves, and names the cause in its heartbeats and its log.

**Test.** `Paths.ARobotLeavesARelayWhosePathLosesItsFrames`, `Paths.ARadioThatLoses*`,
`Paths.AnOutageIsNotTakenForAPathThatLosesFrames`.

**Cost.** A standby sees no frames, so the robot learns that its old relay is still bad only by going back, after 32 s.
That stands it for about 2 s.
