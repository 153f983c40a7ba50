#!/usr/bin/python3
"""In the simulator, a model runs 4 of its 16 slots at once, and drops late calls. On every seed its
fleet must drive 80% as far as with `slots = 4`.

--control: `slots = 4`.
"""
from script import CONTROL
from simulated import expect_share, metres, reports

FLEET = """warmup_s = 15
duration_s = 30
robots = {count = 20, frame_kb = 1}
servers = {count = 3, runs_at_once = 4, slots = %d}"""
worst = min(report["metres"] for report in reports(FLEET % (4 if CONTROL else 16), range(1, 97)))
expect_share(worst / metres(FLEET % 4), 0.8, "the metres with the right slots")
