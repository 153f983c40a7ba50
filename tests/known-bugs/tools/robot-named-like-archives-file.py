#!/usr/bin/python3
"""A robot's key has the name `bucket.restoring`, which `leash log fetch` uses for a file.

--control: the robot has a plain name.
"""
import shutil

from rig import ROOT, need, wait_for
from rig.store import Store, install_store
from script import CONTROL, finish, start_site

install_store()
site, name = start_site(), "picker" if CONTROL else "bucket.restoring"
store = Store(site)
shutil.copytree(ROOT / "tests/release-0.5.0/archive", site.folder / "archive" / name)
site.archive(store.table)
need(wait_for(lambda: store.ask("GET", f"/yard/{name}/manifest.txt") == 200, 90), "none was kept")
done = site.leash("log", "fetch", "archive.toml", "fetched")
finish(done.returncode != 0, f"exit {done.returncode}: {' '.join(done.stderr.split())}")
