#!/usr/bin/python3
"""Each relay's name has an IPv4 and an IPv6 address, and only IPv4 reaches the relays."""
from rig.orders import Desk, serve
from script import CONTROL, finish
from staging import configure, named_site, start_all, watch

site = named_site(2)
site.write("hosts", "127.0.1.1 a.test\n127.0.1.2 b.test\n"
           + ("" if CONTROL else "::1 a.test\n::1 b.test\n"))
for i in range(2):
    configure(site, i, relays=[f"a.test:{site.port}", f"b.test:{site.port}"])
desk = Desk(site)
start_all(site)
serve(site)
metres = watch(site.robot(), 15)
done = desk.run("limit", 0.4, "--all", "--why", "a test", "--timeout", 3)
finish(metres == 0 and "not caught up" in done.stderr,
       f"with every relay up, the robot drove {metres} m; an order exits with {done.returncode}")
