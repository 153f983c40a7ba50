#!/usr/bin/python3
"""A relay whose address has over 128 bytes is refused, or can take over as any other."""
import json

from rig import Kserve, Site, isolate, now, run, slow, steady, wait_for
from script import CONTROL, finish

HOST = ("relay-1.leash-relay-headless-service-for-the-warehouse-floor."
        + "robotics-production-tenant-for-logistics." * (not CONTROL)
        + "svc.cluster-eu-west-2.internal.test")

isolate(mounts=True)
site = Site(relays=2)
try:
    run("mount", "--bind", site.write("hosts", f"127.0.0.1 localhost {HOST}\n"), "/etc/hosts")
    for i, relay in enumerate(site.relays):
        relay.kill()
        relay.wait()
    first, second = site.addresses
    address, site.dialled = second.replace("127.0.0.1", HOST), [first]
    for i, (reached, bound) in enumerate([(first, first), (address, second)]):
        site.write(f"relay-{i}.toml",
                   f'name = "relay-{i}"\nkeyring = "keyring.toml"\naddress = "{reached}"\n'
                   f'listen = "{bound}"\nrelays = {json.dumps([first])}\n')
        site.start_relay(i)
    if wait_for(lambda: site.relays[1].poll() == 2, 2):
        finish(False, f"the address is refused: {site.said('relay-1').splitlines()[-1]}")
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
    robot = site.robot().drives(2)
    site.relays[0].kill()
    killed = now()
    drove = wait_for(lambda: robot.metres(killed + 1) > 0.5, 12)
    finish(
        not drove, f"with a standby whose address has {len(address)} bytes, the robot drove "
        f"{robot.metres(killed + 1):.1f} m in {now() - killed:.0f} s after its relay died")
finally:
    run("umount", "/etc/hosts")
    site.close()
