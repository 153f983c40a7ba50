#!/usr/bin/python3
"""Another program opens the keeper's serial port for a moment, and leaves its own baud rate there,
as a console's login does. Either it is kept out, or the robot drives again once it has gone."""
import subprocess
import termios
from time import sleep

from rig import Kserve, need, now, slow, steady, wait_for
from rig.keeper import SETUP, Firmware
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.03, steady(0.5))).url, slots=2)
keeper = Firmware(site)
# A pty has no line, so this stands for one: at another rate, no frame arrives whole.
keeper.up = keeper.down = lambda frame: [
    (0, b"\xfe\0" if termios.tcgetattr(keeper.held_open)[5] == termios.B9600 else frame)]
robot = site.robot(setup=SETUP, rest=keeper.config)
need(wait_for(lambda: keeper.speed() > 0.01, 30), robot.said())
# With no privilege, so that TIOCEXCL would keep it out.
subprocess.run(["setpriv", "--bounding-set=-sys_admin", "stty", "-F", site.folder / "tty",
                "-a" if CONTROL else "9600"], capture_output=True)
sleep(2)
start = now()
drives = wait_for(lambda: keeper.speed() > 0.01, 20)
finish(
    not drives, f"drives: {bool(drives)}, {now() - start + 2:.0f} s after the other program ended; "
    f"halt: {robot.do('robot.halt() and robot.halt().code')}")
