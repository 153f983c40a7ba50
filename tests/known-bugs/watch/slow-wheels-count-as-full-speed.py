#!/usr/bin/python3
"""A robot's wheels drag, and its odometry shows 65% of each command."""
import time

from script import CONTROL, finish, start_site
from watching import model, status

SHARE = 1 if CONTROL else 0.65
site = start_site()
site.server(model().url, slots=2)
site.robot(
    setup=f"def odometry(): robot.add_odometry(leash.now(), v * {SHARE}, w * {SHARE})").drives()
time.sleep(15)
said, true_m = status(site), site.metres() * SHARE
told = said["all_robots"][0]
finish(
    said["exit"] == 0 and told["driven_m"] > 1.15 * true_m,
    f"odometry shows {0.5 * SHARE:.2f} m/s and {true_m:.1f} m; status says {told['metres_per_s']} "
    "m/s "
    f"and {told['driven_m']:.1f} m, notes {told['notes']}, exit {said['exit']}")
