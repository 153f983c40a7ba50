#!/usr/bin/python3
"""A new machine gets the master from a backup that 0.3.0 wrote, and that is older than one robot's
key. `retire` must not lock that robot out.

--control: this release wrote the backup.
"""
from rig import keys, leash
from script import CONTROL, WORK, finish

keys("init")
keys("issue", "old", "--role", "robot")
keyring = WORK / "master/keyring.toml"
backup = [line for line in keyring.read_text().splitlines(True) if CONTROL or ".issued" not in line]
keys("issue", "new", "--role", "robot")
keyring.write_text("".join(backup))
(WORK / "master/keyring.toml.issued").unlink()
keys("rotate")
keys("issue", "old")
retire = leash("keys", "retire", "master/keyring.toml")
finish(retire.returncode == 0, f"retire exited with {retire.returncode}, though new has an old key")
