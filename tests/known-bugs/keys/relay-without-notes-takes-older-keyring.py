#!/usr/bin/python3
"""A robot is revoked. A relay's whole folder is then restored from before that, and no relay or
server that knew of it is left. It must refuse the older keyring.

--control: only the keyring is restored.
"""
import shutil
import subprocess

from rig import keys, leash
from script import CONTROL, LEASH, WORK, finish

keys("init")
keys("issue", "stolen", "--role", "robot")
(WORK / "relay").mkdir()
(WORK / "relay/relay.toml").write_text(
    'name = "relay"\naddress = "127.0.0.1:7300"\nlisten = "127.0.0.1:0"\nhttp = "127.0.0.1:0"\n'
    'keyring = "keyring.toml"\n')
shutil.copy(WORK / "master/keyring.toml", WORK / "relay")
shutil.copytree(WORK / "relay", WORK / "backup")
keys("revoke", "stolen")
shutil.copy(WORK / "master/keyring.toml", WORK / "relay")
with subprocess.Popen([LEASH, "relay", WORK / "relay/relay.toml"], stdout=subprocess.PIPE,
                      stderr=subprocess.STDOUT) as relay:
    relay.stdout.readline()
    relay.terminate()
if not CONTROL:
    shutil.rmtree(WORK / "relay")
shutil.copytree(WORK / "backup", WORK / "relay", dirs_exist_ok=True)
check = leash("relay", "relay/relay.toml", "--check")
finish(check.returncode == 0, f"the relay's check of the older keyring gave {check.returncode}")
