#!/usr/bin/python3
"""In the simulator, one server of 24 slots, whose calls are often late, must drive its fleet 90% as
far as 24 servers of one slot do.

--control: its calls are seldom late.
"""
from script import CONTROL
from simulated import expect_share, metres

MODEL = "median_ms = 300" if CONTROL else "median_ms = 400, sigma = 0.4, tail_share = 0.2"
FLEET = f"""duration_s = 30
limits.expire_after_ms = 1500
robots = {{count = 16, frame_kb = 1}}
servers = {{%s, cancel_step_ms = 0, {MODEL}}}"""
expect_share(metres(FLEET % "count = 1, slots = 24") / metres(FLEET % "count = 24"), 0.9,
             "the metres on single servers")
