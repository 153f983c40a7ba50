#!/usr/bin/python3
"""What a descriptor_base writes is within the speed limit and the rates, or its format is
refused."""

from rig import need, wait_for
from script import CONTROL, finish, start_site
from wheels import serve

FORMAT = "{linear_m_s:.Nf} {angular_rad_s:.Nf} {valid_until_us} {accept_by_us}"
SETUP = f"""
make_base = lambda: leash.descriptor_base(port, {FORMAT.replace("N", "3" if CONTROL else "1")!r},
                                          obeys_deadlines=True)
started = lambda: robot.set_speed_limit(0.16)
"""
site = start_site()
serve(site, 0.5)
robot = site.robot(setup=SETUP)
wait_for(lambda: robot.metres() > 0.3 or robot.process.poll() is not None, 30)
if not CONTROL and "ValueError" in robot.said():
    finish(False, "the format was refused")
need(robot.metres() > 0.3, f"it did not drive: {robot.said()}")
speeds = [tick[1] for tick in robot.ticks()]
step = max(b - a for a, b in zip(speeds, speeds[1:]))
finish(
    max(speeds) > 0.161 or step > 0.035,
    f"under a limit of 0.16 m/s the base was told {max(speeds)}, in rises of up to {step:.3f} a "
    "tick"
)
