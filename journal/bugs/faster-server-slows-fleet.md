# One faster server, added to a short pool, makes the fleet drive less far

**Found by** a model testing the operator's tools.

**Showed.** No fault. 100 robots at expiry 500 take turns on 80 slots of a 400 ms model. One 100 ms server is added, as
when a first new GPU is tried. With real processes (`leash run`, three cores): 93%, 92%, 92% and 85% of the metres, and
`pool_busy` fell from 0.95 to 0.85-0.89 while robots waited. With 50 slots and a 150 ms server: 61% and 92%. The
simulator agrees, on two seeds each, and shows worse: | robots, slots of 400 ms | added | metres before | after |
`pool_busy` | | --- | --- | --- | --- | --- | | 100, 100 | one of 72 ms | 596, 572 | 405, 473 | 0.95 to 0.76, 0.81 | |
100, 50 | one of 150 ms | 253, 254 | 198, 200 | 0.94 to 0.84 | | 400, 199 | one of 40 ms | 1046, 1021 | 849, 935 | 0.97
to 0.82, 0.87 | With a 350 ms pool the loss is at most 6% (100 robots, 100 slots, one of 150 ms), and often there is a
gain.

**Cause.** Not traced. In src/relay/scheduler/prospects.cpp, `prospect_with` takes `speed` and `call_s` from the best
tier alone, and `rank` from squared yields, however few slots that tier has. Slow slots then idle while the line waits.
The script takes 105 s, and fails below 96%. The margin is small, so give it quiet cores.

**Fix.** None yet.

**Test.** `tests/known-bugs/watch/faster-server-slows-fleet.py`, which is expected to fail.
