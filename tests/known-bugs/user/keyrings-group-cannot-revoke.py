#!/usr/bin/python3
"""A member of the group that may write a keyring must be able to revoke a key. In the control it
owns the keyring."""
import os
import shutil
import subprocess

from rig import LEASH, need
from script import CONTROL, finish, start_site

need(os.geteuid() == 0, "it needs root, to be two users")
site, first, second, admins = start_site(), 61001, 61002, 61000
site.issue("stolen", "robot")
shutil.copy(LEASH, site.folder / "leash")
for path in site.folder, *site.folder.glob("keyring.toml*"):
    os.chown(path, second if CONTROL else first, admins)
    path.chmod(0o2770 if path.is_dir() else 0o660)
done = subprocess.run(["./leash", "keys", "revoke", "keyring.toml", "stolen"], cwd=site.folder,
                      user=second,
                      group=second, extra_groups=[admins], capture_output=True, text=True)
finish(done.returncode and "own" not in done.stderr, f"status {done.returncode}: "
       f"{(done.stderr + done.stdout).splitlines()[0]}")
