#!/usr/bin/python3
"""A task has a 250 kB goal image. The idle 100 Mbit/s link to the relay has a 128 kB buffer, as
a small switch has.

The robot should drive. It needs unshare, nsenter, ip and tc.
--frames: no goal image, but frames of 200 kB.   --control: the buffer has 1,250 kB.
"""
import sys
import time

from rig import (
    CONTROL,
    Kserve,
    SMALL,
    Site,
    finish,
    isolate,
    need,
    other_computer,
    run,
    steady,
    wait_for,
)

isolate()
there = other_computer()
PADDED = """
def padded(kilobytes, plain=jpeg):
    comment = b"\\xff\\xfe" + (998).to_bytes(2, "big") + bytes(996)
    return plain[:2] + comment * kilobytes + plain[2:]
""" + (
    "jpeg = padded(200)"
    if "--frames" in sys.argv
    else 'jpeg = padded(24); robot.set_task("go", padded(250))'
)


def policy(_):
    time.sleep(0.35)
    return {"actions": steady(0.5)}


site = Site("192.0.2.1")
site.server(
    Kserve(policy).url,
    SMALL + 'goal = { name = "goal", mask_name = "mask", width = 16, height = 16 }\n',
    slots=4,
)
run(
    *there,
    "tc",
    "qdisc",
    "add",
    "dev",
    "wifi",
    "root",
    "tbf",
    "rate",
    "100mbit",
    "burst",
    3000,
    "limit",
    1_250_000 if CONTROL else 128_000,
)
robot = site.robot(prefix=there, setup=PADDED, config="[limits]\nexpire_after_ms = 1500")
need(wait_for(lambda: "attached" in site.said(robot.name), 15), "the robot found no relay")
time.sleep(25)
print(site.status().splitlines()[0])
finish(robot.metres() > 5, f"it drove {robot.metres():.1f} m in 25 s")
