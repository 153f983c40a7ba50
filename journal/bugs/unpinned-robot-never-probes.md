# Beside a pinned fleet, an unpinned robot never tried the server that would suit it

Area: blame. Status: fixed.

**Found by** a model testing the relay.

**Showed.** A robot that was too slow for the fleet's version had no plan in 45 s after a quick server of another
version joined.

**Cause.** A robot with no server left the probing to other robots' frames, but pinned robots probe only their own
version.

**Fix.** It probes any server that has been due for a second with nobody taking it.

**Test.** `Probes.ComeFromARobotWithNoServerIfTheRestArePinned`.

**Cost.** None.
