#!/usr/bin/python3
"""deploy.md's `--check`, as root, must agree with the service, which has a STATE_DIRECTORY. The
control sets that too."""
import os
import shutil
import subprocess

from rig import LEASH, get, isolate, need, run, wait_for
from script import CONTROL, finish, start_site

isolate(mounts=True)
site, state = start_site(), {"STATE_DIRECTORY": "/var/lib/leash-relay"}
site.relays[0].kill()
site.relays[0].wait()
for folder, own in ("/var/lib", "leash-relay"), ("/etc", "leash"):
    run("mount", "-t", "tmpfs", "tmpfs", folder)
    os.mkdir(f"{folder}/{own}")
shutil.copy(site.folder / "relay-0.toml", "/etc/leash/relay.toml")
site.issue("stolen", "robot")
shutil.copy(site.folder / "keyring.toml", site.folder / "backup")
site.keys("revoke", "stolen")
shutil.copy(site.folder / "keyring.toml", "/etc/leash")
service = site.spawn("service", LEASH, "relay", "/etc/leash/relay.toml", env=state)
need(wait_for(lambda: get(site.addresses[0], "/healthz")[0] == 200, 10), site.said("service"))

shutil.copy(site.folder / "backup", "/etc/leash/keyring.toml")
checked = subprocess.run([LEASH, "relay", "/etc/leash/relay.toml", "--check"],
                         text=True,
                         stdout=subprocess.PIPE,
                         stderr=subprocess.STDOUT,
                         env=os.environ | (state if CONTROL else {}))
service.terminate()
service.wait(20)
restart = site.spawn("service", LEASH, "relay", "/etc/leash/relay.toml", env=state).wait(10)
finish(
    checked.returncode == 0 and "STATE_DIRECTORY" not in checked.stdout,
    f"--check gave {checked.returncode}, and the restart {restart}: "
    f"{checked.stdout.splitlines()[-1].strip()[:90]}"
)
