#!/usr/bin/python3
"""A stale address translation drops all that an archive sends to a relay from its first UDP port. A
region's archive must try another port, and take the robot's log. The control's archive has the
same site's keyring as a file."""
import shutil

from regions import model, several
from rig import LEASH, Proxy, free_port, need, wait_for
from script import CONTROL, finish

site = several(1)
site.server(model().url)
proxy, port, dead = Proxy(int(site.addresses[0].split(":")[1])), free_port(), []


def deliver(datagram, to):
    dead.append(to)
    if to != dead[0]:
        proxy.front.sendto(datagram, to)


proxy.deliver = deliver
site.keys("site", "--name", "leeds", "--planned-slots", 1, "--relay", f"127.0.0.1:{proxy.port}")
(site.folder / "region").mkdir()
shutil.copy(site.folder / "keyring.toml", site.folder / "region/leeds.toml")
keyring = f'"region/leeds.toml"\nrelays = ["127.0.0.1:{proxy.port}"]' if CONTROL else '"region"'
site.spawn("archive", LEASH, "archive", site.write(
    "archive.toml", f'hardware = "pretend"\nfolder = "archive"\nlisten = "127.0.0.1:{port}"\n'
                    f"keyring = {keyring}"))
need(wait_for(lambda: dead, 10), site.said("archive"))
wait_for(lambda: len(set(dead)) > 1, 25)
site.robot(log=f'archive = "127.0.0.1:{port}"').drives(1).exit()
segments = list(site.folder.glob("archive/**/*.leashlog"))
finish(not segments,
       f"the archive tried {len(set(dead))} source ports, and took {len(segments)} segments")
