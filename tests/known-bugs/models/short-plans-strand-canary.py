#!/usr/bin/python3
"""A robot is pinned to a canary, with a sound fallback. The canary's plans shrink to one step of
100 ms, which is over before they arrive. After 20 s it is mended. Does the robot fall back, and
return?

--control: the canary's plans have no steps at all.
"""
import time

from rig import CONTROL, Kserve, Site, finish, need, now, steady, wait_for

steps = 20


def sound(inputs):
    time.sleep(0.15)
    return {"actions": steady(0.5)}


def canary(inputs):
    time.sleep(0.15)
    return {"actions": steady(0.5, steps=steps)}


site = Site()
site.server(Kserve(sound, "1").url, slots=4)
site.server(Kserve(canary, "2").url, slots=2)
robot = site.robot(config='model_version = "nav/2"\nfallback_version = "nav/1"')
need(wait_for(lambda: robot.metres() > 2, 20), "the robot did not drive")
steps = 0 if CONTROL else 1
time.sleep(20)
meanwhile = robot.metres(now() - 15) / 15
print(site.status())
steps, mended = 20, now()
back = wait_for(lambda: robot.metres(mended) > 0.2 and robot.events("answer")[-1][1] == "nav/2", 60)
print(site.status())
finish(
    meanwhile > 0.35 and now() - mended < 16,
    (
        f"beside the bad canary the robot drove {meanwhile:.2f} of 0.5 m/s; "
        f"{now() - mended:.0f} s after the mend it {'is back' if back else 'still stands'}"
    ),
)
