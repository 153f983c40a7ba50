#!/usr/bin/python3
"""A server of `leash run` crashes. The same folder is then audited."""
import os
import signal
import time
from pathlib import Path

from rig import LEASH, free_port, need
from script import CONTROL, finish
from watching import FLEET, start_site_of

site = start_site_of(relays=0)
site.write("fleet.toml", "warmup_s = 1\nduration_s = 5\n" + FLEET)
run = site.spawn("run", LEASH, "run", "fleet.toml", "--out", "out", "--listen",
                 f"127.0.0.1:{free_port()}")
time.sleep(3)
if not CONTROL:
    children = Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()
    os.kill(next(int(pid) for pid in children
                 if Path(f"/proc/{pid}/comm").read_text() == "leash-server\n"), signal.SIGKILL)
need(
    run.wait(40) == (0 if CONTROL else 3),
    f"the run gave {run.returncode}: {site.said('run')[-300:]}")
audit = site.leash("audit", "out")
finish(
    audit.returncode != run.returncode,
    f"leash run exits with {run.returncode}, and leash audit of its folder with {audit.returncode}")
