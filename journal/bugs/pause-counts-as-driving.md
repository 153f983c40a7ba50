# A pause of the robot's program counted as driving

Area: orders. Status: fixed.

**Found by** a model testing the robot's library.

**How it showed.** A driving robot was paused for 4 s. Its sound position then counted as frozen through 3.3 m, which failed a VDA 5050 order, or held it 2 m outside an area.

**Cause.** Every skipped tick counted at the last command's speed, although the base stops by itself.

**Fix.** Skipped ticks count for 300 ms at most.

**Test.** `Whereabouts.APauseCountsOnlyUntilTheBaseHasStoppedByItself`.
