#!/usr/bin/python3
"""stopPause ends the fleet manager's pause, however many operator's orders bind the robot."""
import sys
from time import sleep

from floor import line, start
from rig import BUILD, need, now, wait_for
from script import CONTROL, finish, start_site

sys.path.insert(0, str(BUILD / "python"))
import leash  # noqa: E402

site = start_site()
manager, robot = start(site)
site.issue("night-shift", "operator")
room = leash.Operator(str(site.folder / "night-shift.key"), site.dialled)
count = 250 if CONTROL else 256
orders = [room.limit(0.9, robots=["robot-1"], why="wet")["id"] for _ in range(count)]
need(wait_for(lambda: robot.do("len(robot.restraints())") == count, 20), "the orders did not come")
need(manager.act("startPause") == "FINISHED", "no pause")
need(manager.act("stopPause") == "FINISHED", "stopPause failed")
for order in orders:
    room.lift(order)
need(wait_for(lambda: robot.do("len(robot.restraints())") <= 1, 20), "the lifts did not come")


def metres_on(order):
    manager.locates()
    began, x = now(), robot.do("x")
    manager.assign(line(order, [x, x + 2]))
    wait_for(lambda: robot.metres(began) > 1, 6)
    return robot.metres(began)


before = metres_on("a")
robot.exit()
robot.start(task="")
sleep(1)
after = metres_on("b")
if after == 0:
    manager.act("startPause"), manager.act("stopPause")
finish(before == 0 or after == 0,
       f"after stopPause it drove {before:.1f} m, and {after:.1f} m after a restart; paused is "
       f"{manager.state()['paused']}, under {robot.do('robot.restraints()')}")
