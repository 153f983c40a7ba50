#!/usr/bin/python3
"""Status does not say that a server answers wrongly if it has answered all that reached it."""
import time

from paths import findings, padded, start_path_site
from rig import Kserve, metrics, need, slow, steady, wait_for
from script import CONTROL, finish

site = start_path_site()
server = site.server(Kserve(slow(0.1, steady(0.5))).url, slots=4)
site.robot(setup=padded(10)).drives(1)
if not CONTROL:
    site.fate = lambda node, _, __, packet: [] if node == server.name and len(packet
                                                                              ) > 1200 else [0]
wrong = wait_for(lambda: time.sleep(0.5) or findings(site).get("servers_wrong"), 15)
failed = metrics(server.http)['leash_server_requests_total{outcome="failed"}']
need(failed == 0, "the server did fail a call")
finish(
    wrong,
    f"the server failed no call, and status says: {wrong['words'] if wrong else 'nothing of it'}")
