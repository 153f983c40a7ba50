#!/usr/bin/python3
"""An ample pool: one quick slot, which other robots keep booked, and 32 slower ones that idle.
The model rejects a new robot's frames for its first 8 s. After that the robot must drive within
5 s.

--control: the quick slot is as slow as the rest.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now

failing = True


def model(seconds):
    def answer(robot):
        time.sleep(seconds)
        return 400 if failing and robot == 5 else 200, 1.0

    return Model(answer=answer)


site = Site()
relay = site.relay("relay-a")
quick, usual = model(0.3 if CONTROL else 0.15), model(0.3)
site.server(quick, [relay.address])
for _ in range(4):
    site.server(usual, [relay.address], slots=8)
robots = [site.robot([relay.address]) for _ in range(4)]
time.sleep(8)
need(all(robot.answers(now() - 1) for robot in robots), "the robots did not drive at first")
new = site.robot([relay.address])
time.sleep(8)
failing, mended = False, now()
back = new.first_plan_after(mended, 30)
status = relay.status()
print(status)
print(
    "its calls, in seconds from the mend:",
    [round(at - mended, 1) for at, robot in sorted(quick.calls + usual.calls) if robot == 5],
)
need("pool is short" not in status, "the pool was short")
finish(
    back is not None and back < 5,
    f"a plan {back:.1f} s after the mend" if back else "no plan in 30 s",
)
