#!/usr/bin/python3
"""An archive that has all that a robot's card has verifies, though that card once hung."""
import time

from logs_kit import FAST, FAULTY, build_card, serve
from rig import need, wait_for
from script import CONTROL, finish, start_site

site = start_site()
build_card(site)
serve(site)
site.issue("robot-1", "robot")
archive = site.archive()
robot = site.robot(prefix=FAULTY, log=archive.line + FAST + "\nimages_mb = 0").drives(1)
[segment] = robot.log.glob("*.leashlog")
if not CONTROL:
    hung = site.write("hung", "")
    time.sleep(1.5)
    written = segment.read_bytes().rstrip(b"\0")
    # The robot calls the archive within 30 s.
    wait_for(lambda: any(copy.stat().st_size >= len(written)
                         for copy in archive.segments_of(robot)), 32)
robot.kill()
if not CONTROL:  # The power cut takes the one block whose sync never returned.
    hung.unlink()
    segment.write_bytes(written[:written.rindex(b"\0")].ljust(segment.stat().st_size, b"\0"))
robot.start()
robot.drives().exit()
own = sorted(robot.log.glob("*.leashlog"))
need(all((archive.log_of(robot) / one.name).read_bytes() == one.read_bytes() for one in own),
     "the archive lacks a segment")
need(site.leash("log", "verify", robot.log).returncode == 0, "the robot's own log does not verify")
told = site.leash("log", "verify", archive.log_of(robot))
finish(
    told.returncode != 0, f"the archive has all {len(own)} segments, and verify exits with "
    f"{told.returncode}: {[one for one in told.stdout.splitlines() if one.startswith('not kn')]}")
