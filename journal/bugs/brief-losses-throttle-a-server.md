# Loss that came in short runs throttled the link to a server

Area: networks. Status: fixed.

**Found by** a model testing the wire. With 1% of packets lost, five at a time, eight robots fell from 1.00 m/s to 0.33.
Release 0.3.0 kept 0.93.

**Cause.** Each run counted as an overflow, and halved a window that then grew by one part a round trip.

**Fix.** A run only starts [pacing](../parts.md#pacing). The window then falls by what is lost, and grows by an eighth of
what arrives. The fleet keeps 1.00.

**Test.** `Paths.NorIsABusyServerThrottledByLossThatComesInRuns`.

**Cost.** Such a link stays in parts, with their receipts.
