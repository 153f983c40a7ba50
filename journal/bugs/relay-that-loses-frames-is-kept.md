# Robots stay with a relay whose path loses every frame

Area: relay choice. Status: fixed.

**Found by** a model testing the wire. Three robots stood for 40 s beside a sound standby.

**Cause.** A robot judged its relay by heartbeats alone, and nothing told it that its frames were lost.

**Fix.** Echoes name the newest frame that came. That script's short queue now passes frames [in parts](../parts.md). If
nothing large has arrived through 1.2 s of echoes, the robot moves, and names the cause in its heartbeats and its log.

**Test.** `Paths.ARobotLeavesARelayWhosePathLosesItsFrames`, `Paths.ARadioThatLoses*`,
`Paths.AnOutageIsNotTakenForAPathThatLosesFrames`.

**Coming back.** A standby sees no frames. At first the robot learnt that its old relay was still bad only by going back,
which stood it for about 2 s each time, and its test's bound was lowered to 0.6. Models testing that found robots standing for
32 s after a brief fault, at a relay that was far from them, or from the servers. Now the robot sends the old relay a
full packet with each heartbeat, and shuns it exactly until one arrives. It tests its standby in the same way before it
leaves, so a fault of its own radio does not move it while it lasts. The bound is 0.95 again:
`Paths.ARobotReturnsFromAFarRelayOnceFramesPassAgain`, `Paths.AndFromOneThatIsFarFromTheServers`.

At first any arrival counted, and a model reviewing that found a robot going back every 1.7 s to a path that held frames for 1.5 s. One now counts
only if it comes before the next but one has left: `Paths.AndStaysAwayFromOneWhosePathHoldsThemUp`.

**With relays of 0.4.0.** The [race of frames](../three-reasons.md) replaced those tests, and such relays take no part in it. A model testing
an upgrade found a new robot standing for good, where one of 0.4.0 moved in 1.6 s. It now tries the standby untested, and shuns the relay
that it left: `RobotTest.TriesItsStandbyOnceIfNoFrameArrivesAndRelaysAnswerNoStandIns`.

**Cost.** 20 kbit/s while a relay is shunned, and one refused frame in its counts.
