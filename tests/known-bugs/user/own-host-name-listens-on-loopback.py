#!/usr/bin/python3
"""A sandbox at this computer's name must be reached from another. Debian's /etc/hosts gives a
computer's own name as 127.0.1.1. In the control it gives the real address."""
from rig import (LEASH, Kserve, Robot, free_port, isolate, need, now, other_computer, run, slow,
                 steady, wait_for)
from script import CONTROL, finish, start_site

isolate(mounts=True)
site = start_site()
there = other_computer(site)
run("mount", "--bind", site.write("hosts", f"{'10.200.0.1' if CONTROL else '127.0.1.1'} gpu-box\n"),
    "/etc/hosts")
sandbox = site.spawn("sandbox", LEASH, "sandbox", "box", "--pretend", "--address",
                     f"gpu-box:{free_port()}", "--model",
                     Kserve(slow(0.05, steady(0.5))).url)
need(wait_for(lambda: "Ctrl-C" in site.said("sandbox") or sandbox.poll(), 20), "no sandbox")
if sandbox.poll():
    finish(CONTROL, "it was refused")
site.write("robot-hosts", "10.200.0.1 gpu-box\n")
start = now()
robot = Robot(
    site, "box/robot-1", 1, "go", "",
    [*there, "unshare", "-m", "sh", "-c", 'mount --bind robot-hosts /etc/hosts && exec "$@"', "-"])
drove = wait_for(lambda: robot.metres(start) > 0.3, 12)
need(robot.process.poll() is None, robot.said())
warned = any(word in site.said("sandbox") for word in ("127.0.1.1", "loopback"))
finish(not drove and not warned,
       f"the robot drove {robot.metres(start):.1f} m; the sandbox warned: {warned}")
