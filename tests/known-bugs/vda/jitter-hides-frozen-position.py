#!/usr/bin/python3
"""A localiser is stuck at one place, but for 0.1 mm of noise. The robot keeps to what is released.

--control: it is stuck with no noise.
"""
from time import sleep

from floor import errors_of, line, start
from script import CONTROL, finish, start_site

manager, robot = start(start_site(), setup=f"""
def camera(captured):
    seen = min(x, 0.5) + random.gauss(0, {0 if CONTROL else 0.0001})
    robot.add_frame(captured, jpeg, [seen, y, yaw, v, w])
""")
manager.assign(line("a", [0, 2, 30], base=1))
robot.drives()
sleep(10)
x, state = robot.do("x"), manager.state()
finish(x > 2 + 2 + 0.5 + 0.5,  # The base, max_detour_m, the node's tolerance and a brake.
       f"the base ends at 2 m, and the robot is at {x:.1f} m; it reports "
       f"x = {state['agvPosition']['x']:.3f} and the errors {errors_of(state)}")
