#!/usr/bin/python3
"""A server drains while its relay is paused. The relay should not call it unheard.

--control: the relay is paused only afterwards.
"""
import signal
import time

from rig import Model, Site
from script import CONTROL, finish

site = Site()
leaving = site.server(Model())
site.server(Model(), slots=2)
site.robot()
site.all_drive()
relay = site.relays[0]
if CONTROL:
    leaving.terminate()
    leaving.wait()
relay.send_signal(signal.SIGSTOP)
time.sleep(4)
leaving.terminate()
leaving.wait()
relay.send_signal(signal.SIGCONT)
time.sleep(8)
verdict = site.status().stdout.splitlines()[0]
finish("dead or cut off" in verdict, verdict)
