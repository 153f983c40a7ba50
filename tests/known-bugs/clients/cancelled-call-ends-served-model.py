#!/usr/bin/python3
"""One call of a policy on leash.serve raises asyncio's CancelledError. Only that call fails."""
import sys
from time import sleep

from rig import free_port, need, now, wait_for
from script import CONTROL, finish, start_site

POLICY = f"""
import asyncio, os, sys, time
import leash

def infer(inputs):
    time.sleep(0.03)
    if os.path.exists("fail-once"):
        os.remove("fail-once")
        raise asyncio.{"TimeoutError" if CONTROL else "CancelledError"}()
    return [[0.5, 0.0]] * 20

leash.serve(infer, version="nav-1", port=int(sys.argv[1]))
"""
site, port = start_site(), free_port()
model = site.spawn("model", sys.executable, site.write("policy.py", POLICY), port)
site.server(f"ws://127.0.0.1:{port}")
robot = site.robot().drives()
flag = site.write("fail-once", "")
need(wait_for(lambda: not flag.exists(), 5), "no call came")
failed = now()
sleep(5)
metres = robot.metres(failed + 2)
finish(metres == 0, f"{metres:.1f} m from 2 s to 5 s later; the model's exit: {model.poll()}")
