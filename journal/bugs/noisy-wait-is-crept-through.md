# Single waypoints decided what a noisy path meant

Area: relay. Status: fixed.

**Found by** a model testing clients and connectors.

**Showed.** With 2 cm of noise, a robot that was told to wait crept 1 m in 25 s. With 5 mm, a steered robot drove 4.7 m
round a circle for a goal 0.3 m behind it. Another model found that half of all straight paths of five noisy waypoints
were dropped as too tight.

**Cause.** One waypoint showed a wait, and one leg a stop. A short path was taken to have no noise.

**Fix.** A wait is judged by the mean of its later half, and a stop over as many legs as its noise needs. A short path's
noise counts, up to 6 cm. Of 1,000 noisy copies, the wrong verdicts fell from 615, 616 and 470 to at most 30, 2 and 20.

**Test.** `Waypoints.AWaitIsKeptThoughItsNoiseIsLarge`, `ANoisyStopBehindASteeredRobotIsNoReasonToDriveRound` and
`AFewNoisyOnesShowOnlyABendThatIsThere`.
