# One long round trip kept a robot with a goal image standing

Area: radio. Status: fixed.

**Found by** the simulator's search. A robot that changed relay during 1.2 s of delay sent no frame for over 4 s, in its turn.

**Cause.** Frames wait for the goal image, whose lost parts are sent again by the round trip that its earlier parts had. That was read from the code, not traced.

**Fix.** Round trips count for 500 ms at most, and so does the gap between two probes.

**Test.** `tests/search/saved/radios-and-places-1.toml`, which failed on 6 seeds of 8.
