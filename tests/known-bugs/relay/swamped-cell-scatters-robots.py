#!/usr/bin/python3
"""In the simulator, 60 robots start at once in a cell that carries a fifth of their frames. With
four relays they must drive two thirds as far as with one. They move from relay to relay instead,
and each relay lets some of them send.

--control: one relay.
"""
from script import CONTROL
from simulated import expect_share, metres

FLEET = """duration_s = 20
limits.expire_after_ms = 1500
relays.count = %d
robots = {count = 60, views = 2, frame_kb = 33}
servers = {count = 20}
radios = {cells = 1, mbit_s = [26]}"""
expect_share(metres(FLEET % (1 if CONTROL else 4)) / metres(FLEET % 1), 0.67,
             "the metres with one relay")
