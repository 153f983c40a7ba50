#!/usr/bin/python3
"""A pool has three replicas, each with its own copy of the key. After `rotate`, one gets the new
key. `retire` must refuse, as two are linked under the old secret. The control gives all the new
key."""
import json
import shutil
import time

from regions import model, reload
from rig import LEASH, SMALL, need, wait_for
from script import CONTROL, finish, start_site

site, url = start_site(), model().url
site.keys("issue", "zone", "--role", "pool")
for pod in "abc":
    shutil.copy(site.folder / "zone.key", site.folder / f"{pod}.key")
    site.spawn(
        pod, LEASH, "server",
        site.write(
            f"{pod}.toml",
            f'key = "{pod}.key"\nreplica = "{pod}"\nrelays = {json.dumps(site.dialled)}\n'
            f'[model]\nurl = "{url}"\n{SMALL}'))


def serving():
    status = json.loads(site.status("--json").stdout or "{}")
    return sum(pool["servers"] for pool in status.get("pools", []))


need(wait_for(lambda: serving() == 3, 20), site.status("--json").stdout)
site.keys("rotate")
reload(site, site.relays[0])
site.keys("issue", "zone")
for pod in "abc" if CONTROL else "c":
    shutil.copy(site.folder / "zone.key", site.folder / "new")
    (site.folder / "new").replace(site.folder / f"{pod}.key")
time.sleep(11)
done = site.leash("keys", "retire", "keyring.toml", "--relay", site.addresses[0])
print(done.stdout, done.stderr)
reload(site, site.relays[0])
time.sleep(5)
finish(serving() < 3, f"retire exited with {done.returncode}; {serving()} of 3 replicas then serve")
