# A controller on TCP could not drive if it sent anything back

Area: bases. Status: fixed.

**Found by** a model testing the C++ and Python library.

**Showed.** With odometry on the same connection, the robot covered 6 cm in 10 s instead of 7 m, and logged timely
commands as late.

**Cause.** On TCP, `TIOCOUTQ` counts bytes that are not acknowledged, and a peer that also sends puts its
acknowledgements off.

**Fix.** TCP's count says nothing of the reader, so it is not consulted, and the controller must obey deadlines. The
same case now drives 7.7 m.

**Test.** `Descriptor.TcpDoesNotWaitForAcknowledgements`.

**Cost.** See [the stalled reader](stalled-reader-gets-backlog.md).
