#!/usr/bin/python3
"""In the simulator, the only relay's processor is 100 times slower. Its fleet must drive a fifth as
far as with one that is 30 times slower, which does 3.3 times the work.

--control: 40 times slower.
"""
from script import CONTROL
from simulated import expect_share, metres

FLEET = """duration_s = 20
relays.cpu_factor = %d
robots = {count = 100, frame_kb = 4}
servers = {count = 50}"""
expect_share(metres(FLEET % (40 if CONTROL else 100)) / metres(FLEET % 30), 0.2,
             "the metres with the quicker relay")
