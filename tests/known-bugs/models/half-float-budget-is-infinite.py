#!/usr/bin/python3
"""A model takes its budget, with `floats = "float16"`, and works out its number of steps from it.

--control: `floats` is the default.
"""
from fleet import serve
from rig import SMALL, wait_for
from script import CONTROL, finish, start_site

site = start_site()
url = serve(site, """
def infer(inputs):
    for step in range(min(5, int(inputs["budget_ms"][0] / 10))):
        time.sleep(0.01)
    return steady(0.5)
leash.serve(infer, version="nav-1", port=PORT)
""")
server = site.server(
    url, SMALL + 'budget.name = "budget_ms"\n' + ('' if CONTROL else 'floats = "float16"\n'))
robot = site.robot()
drove = wait_for(lambda: robot.metres() > 0.1, 10)
finish(not drove, "the robot drove" if drove else
       "the server never joined: " + site.said(server.name).strip().splitlines()[-1].strip())
