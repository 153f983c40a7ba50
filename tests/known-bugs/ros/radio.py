"""A second computer, behind a radio whose faults a script sets."""
import contextlib
import fcntl
import os
import queue
import struct
import subprocess
import threading

from rig import now, sleep
from script import need, run, started

NET = {"NODE_SUBNET": "1"}
SUBNET = 'discovery = "subnet"\ndomain_id = 0\n'


def tap(name):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002))  # TUNSETIFF
    return device


def quietly(work):
    with contextlib.suppress(OSError):  # The other computer has ended.
        work()


class Radio:
    delay = 0  # Towards the robot.
    delays_only_data = False
    deaf = False  # All that goes the other way is lost.

    def __init__(self):
        need(os.access("/dev/net/tun", os.W_OK), "there is no /dev/net/tun")
        started.append(holder := subprocess.Popen(["unshare", "-n", "sleep", "600"]))
        sleep(1)
        self.there = ["nsenter", "-t", str(holder.pid), "-n"]
        self.near, self.far, self.air = tap("near"), tap("far"), queue.Queue()
        run("ip", "link", "set", "far", "netns", holder.pid)
        for prefix, name, host in ([], "near", 1), (self.there, "far", 2):
            run(*prefix, "ip", "address", "add", f"192.0.2.{host}/24", "dev", name)
            run(*prefix, "ip", "link", "set", name, "up")
        for work in self.take, self.give, self.answer:
            threading.Thread(target=quietly, args=[work], daemon=True).start()
        sleep(1.5)  # Until the link counts as running.

    def take(self):
        while packet := os.read(self.far, 2000):
            # DDS takes data on odd UDP ports.
            if self.delays_only_data and not (packet[23] == 17 and packet[37] % 2):
                os.write(self.near, packet)
            else:
                self.air.put((now() + self.delay, packet))

    def give(self):
        for due, packet in iter(self.air.get, None):
            sleep(max(0, due - now()))
            os.write(self.near, packet)

    def answer(self):
        while packet := os.read(self.near, 2000):
            if not self.deaf:
                os.write(self.far, packet)
