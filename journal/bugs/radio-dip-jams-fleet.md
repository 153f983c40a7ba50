# Robots jam a slow radio with their own frames

Area: networks. Status: fixed.

**Found by** a model trying public bug reports: after a one-second dip, four robots that needed 1.4 Mbit/s of 5 kept the
radio full, and stood. A model testing the wire found that a 15 fps camera choked a link on which a 5 fps one drove.

**Cause.** The relay asks for every frame from some time on, until one arrives. So each frame that was lost or late
brought another, and loss brought more parity too.

**Fix.** Echoes name the newest frame that came, and how long it took to pass. The robot sends no frame while the last
is still passing or heartbeats queue. Once bursts are lost, frames go [in parts](../parts.md), one at a time.

**Test.** `Over/Dips.*`, `Over/Frames.*`, `Paths.ARadioThatLosesEveryFrameIsSentLessAndIsNamed`.

**Cost.** See [parts](../parts.md#costs). A robot or relay of 0.3.0 can still jam a radio:
`tests/known-bugs/suites/old-relay-draws-more-frames.py` (before commit d8f3a053).
