#!/usr/bin/python3
"""A customer has 34 commands that wait for a frozen robot, and then gives a hold. The control has
20."""
import signal
import time

from rig import LEASH, Kserve, slow, steady
from rig.estate import Estate
from script import CONTROL, finish, start_site

site = start_site(relays=0)
estate = Estate(site)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray")
estate.robot("c1/tray").drives().process.send_signal(signal.SIGSTOP)
flags = ["--all", "--why", "a test", "--key", "c1/operator.key", "--relay", estate.addresses[0]]
for _ in range(20 if CONTROL else 34):
    site.spawn("waits", LEASH, "order", "limit", 0.5, "--wait", "--timeout", 30, *flags)
time.sleep(5)
hold = site.leash("order", "hold", *flags)
finish(hold.returncode != 0, f"the hold exited with {hold.returncode}: {hold.stderr.strip()}")
