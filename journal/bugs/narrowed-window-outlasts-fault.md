# Parts stand robots that bursts would have driven

Area: networks. Status: fixed.

**Found by** a model testing [parts](../parts.md), before their release. After 2 s of lost large packets on a far
server's path, the fleet stood 4 s more. On a radio with 18% of random loss, three robots of eight stood for good.

**Cause.** Silence, lost frames and chance runs of lost parts were all taken for a queue that overflows. Each halved the
window, and kept it small for 10 s. On a long path, frames then took too many round trips.

**Fix.** Only a run that the usual loss cannot explain, or a burst that was cut short, halves the window. The first
does so for 0.25 s, and only repeats for longer.

**Test.** `Paths.NoRobotIsLeftInPartsByHeavyRandomLoss`, `Paths.LargeFramesEarnTheirParityOnALongAndLossyPath`,
`Paths.AFarServerIsUsedWithinTwoSecondsOfItsPathPassingRequestsAgain`.

**Cost.** A path with a short queue overflows a few times more before the sender keeps to it.
