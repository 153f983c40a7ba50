#!/usr/bin/python3
"""A robot is revoked, and the relay knows it. The archive's whole disk is restored from before
that. It must take nothing from that robot.

--control: the archive has the newest keyring.
"""
import shutil
import signal

from rig import Model, Site
from script import CONTROL, LEASH, finish, free_port, need, wait_for

site = Site()
site.server(Model(), slots=2)
robot = site.robot()
site.all_drive()
robot.process.stdin.close()
robot.process.wait()
keyring, restored = site.folder / "keyring.toml", site.folder / "archive-keyring.toml"
shutil.copy(keyring, restored)
site.keys("revoke", "robot-1")
site.relays[0].send_signal(signal.SIGHUP)
if CONTROL:
    shutil.copy(keyring, restored)
address = f"127.0.0.1:{free_port()}"
(site.folder / "archive.toml").write_text(
    f'folder = "archive"\nkeyring = "{restored.name}"\nlisten = "{address}"\n')
archive = site.spawn("archive", LEASH, "archive", "archive.toml")
need(wait_for((site.folder / "archive.said").read_text, 5), "the archive did not start")
with open(site.folder / "robot-1.toml", "a") as config:
    config.write(f'archive = "{address}"\n')
robot = site.start_robot("robot-1", {"number": 1})
taken = wait_for(lambda: list(site.folder.glob("archive/robot-1/*.leashlog")), 8)
need(archive.poll() is None and robot.metres() == 0, "the archive ended, or the relay took the key")
finish(taken, f"the archive took {len(taken)} of the revoked robot's segments")
