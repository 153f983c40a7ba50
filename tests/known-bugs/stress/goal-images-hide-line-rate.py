#!/usr/bin/python3
"""Status gives the rate of a full line, also if tasks have goal images."""
import re
import time

from paths import Line, findings, padded, start_path_site
from rig import SMALL, Kserve, need, now, slow, steady
from script import CONTROL, finish

site = start_path_site()
site.share("server-1", "server-2")
line = Line(8, delay_s=0.01)
site.fate = lambda node, _, toward_relay, packet: (
    [0] if not node.startswith("server") else [0.01] if toward_relay else line(packet))
model = Kserve(slow(0.1, steady(0.5)))
for _ in range(2):
    site.server(model.url, model=SMALL + "goal.ignore = true", slots=6)
# Each request has about 56 kB either way.
goal = "b''" if CONTROL else "(Path(__file__).parent / 'large_frame.jpg').read_bytes()"
for robot in [site.robot("", setup=padded(55 if CONTROL else 5)) for _ in range(8)]:
    robot.do(f"robot.set_task('go', goal_image={goal})")
rates, end = [], now() + 25
while now() < end:
    time.sleep(1)
    words = findings(site).get("line_thin", {}).get("words", "")
    rates += map(float, re.findall(r"([\d.]+) Mbit/s", words))
need(len(rates) >= 3, "status gave no rate")
finish(
    max(rates) < 2.5, f"of a line of 8 Mbit/s, status said {min(rates):g} to {max(rates):g} Mbit/s")
