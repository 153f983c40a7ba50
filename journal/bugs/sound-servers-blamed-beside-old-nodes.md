# Sound servers were blamed beside nodes of 0.4.0

Area: status. Status: fixed.

**A shadow was a fault.** A shadow never offers to serve, so a relay of 0.4.0 took it for a server with no model. Status hid that
only if a newer relay named the shadow. A shadow now also says that it is draining, which every release knows to mean "no work, and
no fault if it goes". Closing the link instead would have shown it as dead.

**A server was charged for an old robot's frames.** A model that takes the committed steps rejects a frame without them. A rejection
counts against a server once another has answered the same robot, so a sound server was called wrong. The relay had to guess whose
fault it was, though the server knew. The answer now says that the frame lacked an input, and only the robot's breaker counts that.

Both were seen mended with 0.4.0's own relay and robots. `ServerTest.AShadowOffersAsOneThatIsDraining` and
`Blame.AServerIsNotBlamedForFramesThatLackTheCommittedSteps` fail without the mends.
