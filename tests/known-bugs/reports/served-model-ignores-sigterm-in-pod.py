#!/usr/bin/python3
"""The example policy is its container's first process, and gets SIGTERM as its pod ends. It must
exit, and so free its GPU for the next pod."""
import os
import signal
import sys
from pathlib import Path

from rig import ROOT, isolate, need, now, wait_for
from script import CONTROL, finish, start_site

isolate()
site = start_site()
holder = site.spawn("model", "unshare", *([] if CONTROL else ["--pid"]), "--fork", sys.executable,
                    "-B", ROOT / "examples/policy.py")
need(wait_for(lambda: "ws://" in site.said("model"), 20), site.said("model"))
model = int(Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text())
start = now()
os.kill(model, signal.SIGTERM)
ended = wait_for(lambda: holder.poll() is not None, 10)
finish(not ended, f"the model has ended: {bool(ended)}, {now() - start:.1f} s after SIGTERM")
