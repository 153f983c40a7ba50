#!/usr/bin/python3
"""An estate grows from two voters to six, which confirm a hold. The first two are restored from
before that, beside a server with no notes, while the rest are out of reach. In the control, the
server keeps its notes."""
import shutil
import signal
import time

from rig import LEASH, Kserve, need, now, slow, steady
from rig.estate import Estate
from script import CONTROL, finish, start_site

FIRST, LATER = (0, 3), (1, 2, 4, 5)
site = start_site(relays=0)
estate = Estate(site, hubs=6, zones=3)


def elect(voters):
    for hub in range(6):
        estate.kill(hub)
    estate.keys("estate", "--force",
                *(word for hub in voters for word in ("--hub", estate.addresses[hub])))
    for hub in voters:
        estate.install(hub)
        estate.start(hub)


elect(FIRST)
estate.serve(Kserve(slow(0.03, steady(0.5))).url)
estate.customer("c1", "tray")
robot = estate.robot("c1/tray", hubs=FIRST).drives()
robot.exit()
for hub in FIRST:
    shutil.copytree(site.folder / f"hub-{hub}", site.folder / f"backup-{hub}")
elect(FIRST + LATER)
hold = site.leash("order", "hold", "--all", "--why", "spill", "--key", "c1/operator.key",
                  "--relay", ",".join(estate.addresses), "--timeout", 30)
need(hold.returncode == 0, hold.stderr)
for hub in LATER:
    estate.hubs[hub].send_signal(signal.SIGSTOP)
for hub in FIRST:
    estate.kill(hub)
server = next(each for each in site.started if each.name == "gpu-0")
server.kill()
server.wait()
if not CONTROL:
    for note in site.folder.glob("gpu-0.key.*"):
        note.unlink()
site.spawn("gpu-0", LEASH, "server", "gpu-0.toml")
for hub in FIRST:
    shutil.rmtree(site.folder / f"hub-{hub}")
    shutil.copytree(site.folder / f"backup-{hub}", site.folder / f"hub-{hub}")
    estate.start(hub)
restored = now()
robot.start()
time.sleep(12)
finish(robot.metres(restored) > 0, f"it drove {robot.metres(restored):.1f} m under the hold")
