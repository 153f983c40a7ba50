#!/usr/bin/python3
"""Four robots share a 5 Mbit/s uplink with a 100 kB queue, and need about 1.4. For one second it
falls to 0.2 Mbit/s.

They should drive again within seconds. There are up to six such dips, until one jams the fleet.
It needs unshare, nsenter, ip and tc.
--control: no dip.   --outage: the second is a whole outage, which passes today.   --long:
watches for 90 s, not 30.
"""
import sys
import time

from rig import (
    CONTROL,
    Kserve,
    Site,
    finish,
    frames_of,
    isolate,
    need,
    now,
    other_computer,
    run,
    steady,
    wait_for,
)

isolate()
WATCH = 90 if "--long" in sys.argv else 30
there = other_computer()


def policy(_):
    time.sleep(0.35)
    return {"actions": steady(0.5)}


def radio(rate, queue_bytes=100_000):
    run(
        *there,
        "tc",
        "qdisc",
        "replace",
        "dev",
        "wifi",
        "root",
        "tbf",
        "rate",
        rate,
        "burst",
        3000,
        "limit",
        queue_bytes,
    )


def watch(seconds):
    """The fleet's m/s, and the Mbit/s that it sent."""

    def sent():
        return int(
            run(*there, "tc", "-s", "qdisc", "show", "dev", "wifi").split("Sent")[1].split()[0]
        )

    start, before = now(), sent()
    time.sleep(seconds)
    return site.metres(start) / (now() - start), (sent() - before) * 8e-6 / (now() - start)


site = Site("192.0.2.1")
site.server(Kserve(policy).url, slots=16)
radio("100mbit")
for _ in range(4):
    robot = site.robot(prefix=there, setup=frames_of(24), config="[limits]\nexpire_after_ms = 1500")
    need(wait_for(lambda: robot.metres() > 0.3, 20), "a robot did not drive")
radio("5mbit")
time.sleep(2)
before, needed = watch(5)
need(before > 1.6, f"the fleet drove only {before:.2f} m/s before the dip")
for dips in range(1, 7):
    if not CONTROL:
        radio("200kbit", 1) if "--outage" in sys.argv else radio("200kbit")
    time.sleep(1)
    radio("5mbit")
    time.sleep(5)
    if jammed := watch(3)[0] < 0.5 * before:
        break
after, used = watch(WATCH - 8)
print(site.status().splitlines()[0])
finish(
    not jammed and after > 0.5 * before,
    (
        f"at first: {before:.2f} m/s on {needed:.1f} Mbit/s; "
        f"from 8 to {WATCH} s after dip {dips}: {after:.2f} m/s on {used:.1f} Mbit/s"
    ),
)
