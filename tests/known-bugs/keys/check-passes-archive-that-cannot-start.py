#!/usr/bin/python3
"""An archive's `folder` names a file. If the archive cannot start, --check must say so. The control
names a folder."""
import json

from rig import LEASH, free_port, wait_for
from script import CONTROL, finish, start_site

site = start_site()
site.write("logs.tar", "")
config = site.write(
    "archive.toml", f'hardware = "pretend"\nfolder = "logs{".tar" * (not CONTROL)}"\n'
    f'keyring = "keyring.toml"\nrelays = {json.dumps(site.dialled)}\n'
    f'listen = "127.0.0.1:{free_port()}"')
check = site.leash("archive", config, "--check").returncode
archive = site.spawn("archive", LEASH, "archive", config)
ended = wait_for(lambda: archive.poll() is not None, 3)
finish(check == 0 and ended, f"--check exited with {check}, and the archive "
                             f"{f'with {archive.returncode}' if ended else 'runs'}")
