# A remote listener and a stalled radio froze the bridge

Area: orders. Status: fixed.

**Found by** a model trying public bug reports.

**How it showed.** With the radio at 8 kbit/s, the local base got no command for 9 s, and the robot lost its relay.

**Cause.** Cyclone sends to every peer through one blocking socket. A send timeout does not help, since it tries
again at once.

**Fix.** The program defines the C library's `sendmsg`. It never waits. When the shared socket is full, it
uses one for that address alone, and drops the packet if that is full too. The longest wait is now 0.03 s.

**Test.** `RemoteBridgeTest.AStalledRadioHoldsUpNoCommand`.

**Cost.** A burst that outruns a link is resent by DDS, not held back.
