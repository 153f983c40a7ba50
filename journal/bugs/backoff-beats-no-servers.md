# After one short pause of a relay, robots stay 30 s with another that has no server for them

**Found by** a model checking a fleet's record against the promises.

**Showed.** Two relays. The steering one is paused once, for 0.5 or 0.8 s, and is sound ever after. Robots move to the
other. 3 s later that one is cut off from the only server of two pinned robots' version. The first relay still hears it.
They stood for 30 s (6 of 8 runs; the script can pass by luck, so run it twice). Unpinned too: when the second relay
lost five of six servers, all ten robots stayed 30 s, at 2.8 m/s in all instead of 10.

**Cause.** `robot/attachment.cpp`, `compare`: during a backoff the other relay's offer counts as 0, even when the
primary says `EMPTY`; only `CLOSED` overrides it. And one pause earns the longest backoff, most likely because the new
relay claims the cell in 0.2 s, so that `on_echo` no longer finds the robot `astray`.

**Fix.** None yet. To try: Let a far better offer (a higher `welcome`, or twice the reach) end a backoff.

**Test.** `tests/known-bugs/fleet/backoff-beats-no-servers.py`, which is expected to fail.
