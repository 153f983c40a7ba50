# Robots stay with a relay whose path loses every frame

**Found by** a model testing the wire. Three robots stood for 40 s beside a sound standby.

**Cause.** A robot judged its relay by heartbeats alone, and nothing told it that its frames were lost.

**Fix.** Echoes name the newest frame that came. That script's short queue now passes frames [in parts](../parts.md). If
nothing large has arrived through 1.2 s of echoes, the robot moves, and names the cause in its heartbeats and its log.

**Test.** `Paths.ARobotLeavesARelayWhosePathLosesItsFrames`, `Paths.ARadioThatLoses*`,
`Paths.AnOutageIsNotTakenForAPathThatLosesFrames`.

**Cost.** A standby sees no frames, so the robot learns that its old relay is still bad only by going back, which
stands it for about 2 s. It does so after 32 s, or if its new relay is worse, after 1, 4 and 16 s. At first it always
waited 32 s. A model testing this fix found that a brief fault then left robots standing at a relay that was too far
away: `Paths.ARobotReturnsFromAFarRelayOnceFramesPassAgain`.
