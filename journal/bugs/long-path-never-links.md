# On a round trip of over 300 ms, a robot could never link

Area: networks. Status: fixed.

**Found by** a model testing relays on real paths.

**How it showed.** A robot that drove at full speed on a 330 ms path had no link 25 s after its relay's restart, and
said that no relay answered.

**Cause.** Only a dial's third attempt is patient enough there, and the roster closed the dial in the middle of it.

**Fix.** A dial is not closed while its next reply is due, by twice its slowest so far. A longer limit for all dials
would have slowed recovery on lossy radios. The simulator's network does not model this.

**Test.** `RosterWorld.AHandshakeThatGetsRepliesIsNotGivenUp`, `Networks.AHandshakeOnALongPathIsKnownToBeAnswered`.

**Cost.** None.
