#!/usr/bin/python3
"""A command that is ended during --wait has printed the id of the order that it left in force."""
import signal
import time

from rig import LEASH, need, wait_for
from rig.orders import Desk, serve
from script import CONTROL, finish, start_site

site = start_site()
desk = Desk(site)
serve(site)
site.robot().drives(1.5).process.send_signal(signal.SIGSTOP)
command = site.spawn("order",
                     LEASH,
                     "order",
                     "limit",
                     0.1,
                     "--all",
                     "--why",
                     "fog",
                     "--wait",
                     "--timeout",
                     6,
                     "--key",
                     "night-shift.key",
                     "--relay",
                     site.addresses[0],
                     preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
need(wait_for(desk.ids, 3), "the order was not given")
time.sleep(2)
if not CONTROL:
    command.send_signal(signal.SIGINT)
command.wait(20)
hidden = [order for order in desk.ids() if order not in site.said("order")]
finish(hidden,
       f"the command printed {len(site.said('order'))} bytes; in force but never named: {hidden}")
