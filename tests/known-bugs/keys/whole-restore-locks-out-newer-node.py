#!/usr/bin/python3
"""The master's whole folder is restored from a backup that is older than one robot's key. `retire`
must not lock that robot out.

--control: only the keyring is restored.
"""
import shutil

from rig import CONTROL, WORK, finish, keys, leash

keys("init")
keys("issue", "old", "--role", "robot")
shutil.copytree(WORK / "master", WORK / "backup")
keys("issue", "new", "--role", "robot")
for file in (WORK / "backup").glob("keyring.toml" if CONTROL else "*"):
    shutil.copy(file, WORK / "master")
keys("rotate")
keys("issue", "old")
retire = leash("keys", "retire", "master/keyring.toml")
finish(retire.returncode == 0, f"retire exited with {retire.returncode}, though new has an old key")
