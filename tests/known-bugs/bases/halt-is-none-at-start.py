#!/usr/bin/python3
"""halt() names a saved fault as soon as the constructor has returned."""
from rig import need, wait_for
from script import CONTROL, finish, start_site
from wheels import WHEELS, halt_of, serve

site = start_site()
serve(site, 0.5)
robot = site.robot(setup=WHEELS + "gain = 2")
need(wait_for(lambda: halt_of(robot) == "base_overran", 20), "the base's fault was not found")
robot.exit()
robot.start(setup=f"""
def started():
    global first
    time.sleep({1 if CONTROL else 0.1})
    first = [(halt := robot.halt()) and halt.code, robot.state().name]
""")
halt, state = robot.do("first")
finish(halt != "base_overran",
       f"with a saved fault and a task, halt() gave {halt} and state() {state}")
