#!/usr/bin/python3
"""A server joined after the master's backup, and its key was once replaced. The master is restored,
and has no copy of that key. It issues a new one, which the server must take. The control restores
nothing."""
import shutil
import time

from regions import model, reload
from rig import LEASH, need, run, wait_for
from script import CONTROL, finish, start_site

site = start_site()
folder = site.folder
(folder / "master").mkdir()
shutil.copy(folder / "keyring.toml", folder / "master")
site.keys = lambda verb, *words: run(LEASH, "keys", verb, "master/keyring.toml", *words, cwd=folder)
backup = (folder / "master/keyring.toml").read_text()
site.issue("server-1", "server")
site.keys("issue", "server-1")
server = site.server(model().url)
need(wait_for((folder / "server-1.key.taken").exists, 20), "no relay took the key")
if not CONTROL:
    (folder / "master/keyring.toml").write_text(backup)
    for note in folder.glob("master/keyring.toml.*"):
        note.unlink()
time.sleep(2)
issued = site.keys("issue", "server-1", "--role", "server", "--out", "master").strip()
shutil.copy(folder / "master/server-1.key", folder)
reload(site, server, "started")
refused = "kept the old keys" in site.said("server-1")
finish(refused, f"{issued} The server {'refuses it as an older copy' if refused else 'takes it'}")
