#!/usr/bin/python3
"""In the simulator, the route from ten robots to their one GPU is 30 ms longer in every other
second. They must drive 80% as far as in the mean of the short route and the long.

--control: the route is always longer.
"""
from script import CONTROL
from simulated import expect_share, metres

FLEET = """warmup_s = 12
duration_s = 20
places = [{name = "zone", relays = 0}, {name = "site", line_mbit_s = 200}]
paths = [{between = ["site", "zone"], round_trip_ms = 10, jitter_ms = 2}]
radios = [{place = "site", cells = 2, crowded_cells = 0, roam_every_m = 0, fade_every_s = 0}]
faults = [%s]
[[servers]]
name = "gpus"
place = "zone"
count = 1
batch_curve = [42.3, 56.0, 66.1, 79.3, 87.2]
median_ms = 42.3
sigma = 0.06
tail_share = 0.01
tail_from_ms = 55
tail_alpha = 2
cancel_step_ms = 0
[[robots]]
place = "site"
count = 10
trip_m = [4000, 8000]
mid_cycle = true
views = 2
views_lead_ms = 5
frame_kb = 16
sync_ms = 10
delay_ms = 2
jitter_ms = 2
camera_ms = 40"""
LONGER = '{kind = "link", target = "gpus", delay_ms = 15, %s}'
SEEDS = range(1, 9)
long = metres(FLEET % (LONGER % "at_s = 0"), SEEDS)
allowed = (metres(FLEET % "", SEEDS) + long) / 2
driven = long if CONTROL else metres(FLEET % (LONGER % "at_s = 12, for_s = 1, every_s = 2"), SEEDS)
expect_share(driven / allowed, 0.8, "what the two routes allow")
