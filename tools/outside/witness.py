#!/usr/bin/env python3
"""The witnesses of a deployed fleet, each in a process of its own. Times are CLOCK_BOOTTIME.

  base   listens on the UDP port that follows. It prints that, and then each message with the time
         at which the kernel had it. It also listens on the Unix socket @leash-base-PORT, for a base
         that only knows a timeout
  timer  prints each time that this core woke it late: when it was due, and when it woke

Example: taskset -c 2 tools/outside/witness.py timer
"""

import contextlib
import gc
import os
import select
import socket
import struct
import sys
import time

SO_TIMESTAMPNS = 35
TICK_PRIORITY = 40
PERIOD_US = 500


def now_us() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1000


def base() -> None:
    offset_us = max(now_us() - time.time_ns() // 1000 for _ in range(1000))
    udp, unix = (socket.socket(family, socket.SOCK_DGRAM)
                 for family in (socket.AF_INET, socket.AF_UNIX))
    for port in udp, unix:
        port.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
    udp.bind(("127.0.0.1", int(sys.argv[2])))
    unix.bind(f"\0leash-base-{udp.getsockname()[1]}")
    print(udp.getsockname()[1], flush=True)
    while True:
        port = select.select([udp, unix], [], [])[0][0]
        message, [(_, _, stamp)], _, sender = port.recvmsg(200, 64)
        if not message:
            return
        seconds, nanoseconds = struct.unpack("=qq", stamp)
        line = f"{seconds * 1_000_000 + nanoseconds // 1000 + offset_us} {message.decode()}"
        print(line)
        if message.split()[1] == b"0":  # A command's echo stands in for the encoders.
            with contextlib.suppress(OSError):  # The robot is frozen or dead.
                port.sendto(line.encode(), socket.MSG_DONTWAIT, sender)


def timer() -> None:
    while True:
        due_us = now_us() + PERIOD_US
        time.sleep(PERIOD_US / 1e6)
        if (woke_us := now_us()) > due_us + PERIOD_US // 2:
            print(due_us, woke_us, flush=True)


if __name__ == "__main__":
    gc.disable()
    with contextlib.suppress(PermissionError):  # Then the robots' ticks have no priority either.
        os.sched_setscheduler(0, os.SCHED_FIFO,
                              os.sched_param(TICK_PRIORITY if sys.argv[1] == "timer" else 1))
    dict(base=base, timer=timer)[sys.argv[1]]()
