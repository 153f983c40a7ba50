# A large frame or goal image never arrives

Area: networks. Status: fixed.

**Found by** a model trying public bug reports, and a model testing the wire. The robot stood for good, and sent up to
20 Mbit/s, if the image was longer than a queue on its path, if marked heartbeats overtook it under WMM, or if it held
up heartbeats until its link ended. Under fair queueing it failed over again and again. Status blamed the servers.

**Cause.** Each message left as one burst, however large, and a goal was repeated whole at every heartbeat.

**Fix.** Goals, and frames and requests that their path has not been seen to bear, go [in parts](../parts.md). Heartbeats
that wait behind the robot's own parts are not held against its relay. A relay that holds the goal is not sent it again.
Copies for a relay of 0.3.0 back off.

**Test.** `Over/Goals.*`, `Over/Frames.*`, `Paths.RequestsReachAServerBehindAShortQueue`.

**Cost.** See [parts](../parts.md#costs).
