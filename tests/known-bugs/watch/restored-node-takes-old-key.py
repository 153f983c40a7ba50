#!/usr/bin/python3
"""A server's key is replaced. Its whole disk is then restored from before that. It must refuse the
old key, which only a stolen relay might still take.

--control: only the key is restored.
"""
import signal

from rig import Model, Site, leash
from script import CONTROL, finish, need, wait_for

site = Site()
server = site.server(Model())
site.robot()
site.all_drive()
key, note = site.folder / "server-1.key", site.folder / "server-1.key.taken"
backup = key.read_text()
site.keys("issue", "server-1")
server.send_signal(signal.SIGHUP)
need(wait_for(note.exists, 15), "no relay took the new key")
server.terminate()
server.wait()
key.write_text(backup)
if not CONTROL:
    note.unlink()
check = leash("server", "server-1.toml", "--check", cwd=site.folder)
finish("older copy" not in check.stderr, f"its check exits with {check.returncode}")
