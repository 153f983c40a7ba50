#!/usr/bin/python3
"""Ctrl-C ends a call of leash.Operator that waits for a relay, so that it lifts nothing
afterwards."""
import signal
import sys
import time

from rig import LEASH
from rig.orders import Desk
from script import CONTROL, finish, start_site

site = start_site()
desk = Desk(site)
order = desk.give("hold", "--all", "--wait")
site.relays[0].send_signal(signal.SIGSTOP)
words = [
    LEASH, "order", "lift", order, "--timeout", 30, "--key", "night-shift.key", "--relay",
    *site.dialled
] if CONTROL else [
    sys.executable, "-c",
    f"import leash; leash.Operator('night-shift.key', {site.dialled}).lift('{order}', timeout=30)"
]
command = site.spawn("lift",
                     *words,
                     preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
time.sleep(3)
command.send_signal(signal.SIGINT)
time.sleep(4)
site.relays[0].send_signal(signal.SIGCONT)
command.wait(70)
lifted = order not in desk.ids()
finish(lifted, f"the relay returned 4 s after Ctrl-C; the hold was then lifted: {lifted}")
