#!/usr/bin/python3
"""For 12 s a model's workers are stuck, and the calls that come meanwhile are never answered. Then
new workers answer every new call. All timeouts are the defaults.

--control: the stuck calls get an error when the spell ends. """
import threading
import time

from rig import Kserve, now, steady, wait_for
from script import CONTROL, finish, start_site

well = threading.Event()
well.set()


def policy(_):
    if not well.is_set():
        (well if CONTROL else threading.Event()).wait()
        return 500, "the worker was replaced"
    time.sleep(0.05)
    return {"actions": steady(0.5)}


site = start_site()
site.server(Kserve(policy).url)
robot = site.robot().drives()
well.clear()
time.sleep(12)
well.set()
mended = now()
drove = wait_for(lambda: time.sleep(0.2) or robot.metres(mended) > 0, 30)
finish(
    not drove,
    f"the robot stood for {'' if drove else 'over '}{now() - mended:.1f} s after the model was well"
)
