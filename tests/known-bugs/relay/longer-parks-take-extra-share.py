#!/usr/bin/python3
"""In the simulator, six of twelve robots on a short pool park for 2 s after each 1.3 m. The others
must get 85% as much server time, for each second that they want plans.

--control: the six take their next trip at once.
"""
from script import CONTROL
from simulated import expect_share, reports

FLEET = """duration_s = 200
robots = [{name = "brief", count = 6, frame_kb = 1, trip_m = [1.8], dwell_s = [%d], bend_deg = 0},
          {count = 6, frame_kb = 1, trip_m = [400]}]
servers = {count = 2, slots = 4, median_ms = 330, sigma = 0.03, tail_share = 0}"""
groups = next(reports(FLEET % (0 if CONTROL else 2), [1]))["groups"]
expect_share(groups["pickers"]["against_weight"] / groups["brief"]["against_weight"], 0.85,
             "the server time of those that park")
