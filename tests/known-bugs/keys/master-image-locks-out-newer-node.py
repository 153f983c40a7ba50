#!/usr/bin/python3
"""The master's disk is restored from an image that is older than one robot's key. `retire` must not
lock that robot out. It needs root, for a loop mount.

--control: the image's files are copied back, and not the image.
"""
import contextlib
import shutil

from rig import keys, leash
from script import CONTROL, WORK, finish, run


@contextlib.contextmanager
def mounted(image):
    run("mount", "-o", "loop", WORK / image, WORK / "master")
    try:
        yield
    finally:
        run("umount", WORK / "master")


run("mkfs.ext4", "-q", "-I", "256", WORK / "disk", "4M")
with mounted("disk"):
    keys("init")
    keys("issue", "old", "--role", "robot")
    shutil.copytree(WORK / "master", WORK / "files")
shutil.copy(WORK / "disk", WORK / "image")
with mounted("disk"):
    keys("issue", "new", "--role", "robot")
with mounted("disk" if CONTROL else "image"):
    if CONTROL:
        shutil.copytree(WORK / "files", WORK / "master", dirs_exist_ok=True)
    keys("rotate")
    keys("issue", "old")
    retire = leash("keys", "retire", "master/keyring.toml")
finish(retire.returncode == 0, f"retire exited with {retire.returncode}, though new has an old key")
