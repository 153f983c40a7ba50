#!/usr/bin/python3
"""A worker's robot sends its commands to a driver in the parent, through a multiprocessing.Queue.
The worker returns at 0.8 m/s with no close(), while a plain thread has 0.3 s left to run. The
driver must get the brake. With --control there is no such thread.
"""
import multiprocessing
import sys
import threading
import time

from rig import Site, hear, now, tell
from script import CONTROL, ROOT, finish, need

FRAME = (ROOT / "tests/known-bugs/watch/frame.jpg").read_bytes()


def work(config, queue, speed):
    import leash

    robot = leash.Robot(config, leash.deadline_base(lambda c: queue.put(c.linear_m_s)))
    robot.set_task("go")
    steady, end = 0, now() + 20
    while steady < 10 and now() < end:
        time.sleep(1 / 15 - now() % (1 / 15))
        robot.add_frame(now(), FRAME, [0] * 5)
        robot.add_odometry(now(), speed.value, 0)
        steady = steady + 1 if abs(speed.value - 0.8) < 1e-6 else 0
    if not CONTROL:
        threading.Thread(target=time.sleep, args=[0.3]).start()
    sys.exit(0 if steady else 3)


def parent(config):
    queue, speed = multiprocessing.Queue(), multiprocessing.RawValue("d")
    worker = multiprocessing.Process(target=work, args=[config, queue, speed])
    worker.start()

    def drive():
        while True:
            speed.value = queue.get()

    threading.Thread(target=drive, daemon=True).start()
    worker.join()
    time.sleep(0.3)
    tell(drove=worker.exitcode == 0, last=speed.value)


if "--robot" in sys.argv:
    sys.exit(parent(sys.argv[2]))
site = Site()
told = hear(site.robot(site.config(limits="expire_after_ms = 1500\n"), *sys.argv[1:]))
need(told["drove"], "the robot did not drive")
finish(told["last"] != 0, f"the driver's last command was {told['last']} m/s")
