#!/usr/bin/python3
"""A stop node is on another computer. Within a second the bridge's pings begin to be lost, the
radio's queue grows, and the node's clock steps forward. Then the stop is pressed.

--control   the clock does not step
"""
import contextlib
import fcntl
import os
import queue
import struct
import subprocess
import threading

from rig import STOP, Site, WallClock, instruct, now, sleep, stop_node
from script import CONTROL, finish, need, run, started

delay = 0  # Towards the robot. While there is any, all that goes the other way is lost.


def tap(name):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002))  # TUNSETIFF
    return device


def take():
    while packet := os.read(far, 2000):
        air.put((now() + delay, packet))


def give():
    for due, packet in iter(air.get, None):
        sleep(max(0, due - now()))
        os.write(near, packet)


def answer():
    while packet := os.read(near, 2000):
        if not delay:
            os.write(far, packet)


def quietly(work):
    with contextlib.suppress(OSError):  # The other computer has ended.
        work()


need(os.access("/dev/net/tun", os.W_OK), "there is no /dev/net/tun")
started.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "600"]))
sleep(1)
there = ["nsenter", "-t", str(holder.pid), "-n"]
near, far, air = tap("near"), tap("far"), queue.Queue()
run("ip", "link", "set", "far", "netns", holder.pid)
for prefix, name, address in ([], "near", "192.0.2.1/24"), (there, "far", "192.0.2.2/24"):
    run(*prefix, "ip", "address", "add", address, "dev", name)
    run(*prefix, "ip", "link", "set", name, "up")
for work in take, give, answer:
    threading.Thread(target=quietly, args=[work], daemon=True).start()
sleep(1.5)  # Until the link counts as running.
net, clock = {"NODE_SUBNET": "1"}, WallClock()
site = Site(ros='discovery = "subnet"\ndomain_id = 0\n', env=net)
node = stop_node(env=net | clock.env, prefix=there)
instruct(env=net)
need(site.drives(speed=0.5), "the robot never drove")
for delay in 0.25, 0.5, 0.75, 1, 1.25, 1.5:
    if delay == 0.75 and not CONTROL:
        clock.step(0.75)
    sleep(0.1)
node.repeat(STOP, 10, True)
pressed = now()
sleep(3)
took = max(time for time, speed, *_ in site.commands() if speed >= 0.5) - pressed
finish(took > 1, f"the robot kept its speed for {took:.2f} s after the press")
