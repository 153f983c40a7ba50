#!/usr/bin/python3
"""A worker has put to a multiprocessing.Queue, and its target returns. Only then does one of its
threads start a robot, whose commands go to a driver through that queue. The log must confirm none
that never arrived. With --control the target joins the thread.
"""
import multiprocessing
import sys
import threading
import time

from rig import Site, film, hear, tell
from script import CONTROL, finish, need


def work(config, queue, speed):
    def drive():
        import leash

        time.sleep(0.5)
        with leash.Robot(config, leash.deadline_base(lambda c: queue.put(c.linear_m_s))) as robot:
            film(robot, lambda: speed.value)
            robot.set_task("go")
            time.sleep(4)

    queue.put(0)
    (thread := threading.Thread(target=drive)).start()
    if CONTROL:
        thread.join()


def parent(config):
    queue, speed, speeds = multiprocessing.Queue(), multiprocessing.RawValue("d"), []
    worker = multiprocessing.Process(target=work, args=[config, queue, speed])
    worker.start()

    def control_motors():
        while True:
            speed.value = queue.get()
            speeds.append(speed.value)

    threading.Thread(target=control_motors, daemon=True).start()
    worker.join()
    time.sleep(0.3)
    tell(moving=sum(map(bool, speeds)))


if "--robot" in sys.argv:
    sys.exit(parent(sys.argv[2]))
site = Site()
arrived = hear(site.robot(site.config(), *sys.argv[1:]))["moving"]
logged = sum(row["confirmed"] == "1" and float(row["v"]) != 0 for row in site.rows())
need(logged, "the robot gave no moving command")
finish(arrived < logged, f"the log confirms {logged} moving commands, and {arrived} arrived")
