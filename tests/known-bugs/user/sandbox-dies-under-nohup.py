#!/usr/bin/python3
"""A sandbox under nohup must outlast a hang-up. The control sends none."""
import signal
import time

from rig import LEASH, free_port, get, need, wait_for
from script import CONTROL, finish, start_site

site, address = start_site(), f"127.0.0.1:{free_port()}"
sandbox = site.spawn("sandbox", "nohup", LEASH, "sandbox", "box", "--pretend", "--address", address,
                     "--model", f"ws://127.0.0.1:{free_port()}")
need(wait_for(lambda: get(address, "/healthz")[0] == 200 and "Ctrl-C" in site.said("sandbox"), 20),
     "no sandbox")
if not CONTROL:
    sandbox.send_signal(signal.SIGHUP)
time.sleep(2)
finish(sandbox.poll() is not None,
       f"exit status {sandbox.poll()}; the relay's health: {get(address, '/healthz')[0]}")
