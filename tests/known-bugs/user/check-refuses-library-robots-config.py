#!/usr/bin/python3
"""`leash robot --check` must pass a config that drives a robot. The control states a base's
timeout."""
from rig import Kserve, slow, steady
from script import CONTROL, finish, start_site

site = start_site()
site.server(Kserve(slow(0.05, steady(0.5))).url)
site.robot(limits="base_timeout_ms = 40" * CONTROL).drives().exit()
checked = site.leash("robot", "robot-1.toml", "--check")
finish("robot robot-1" not in checked.stdout,
       f"status {checked.returncode}: {(checked.stdout + checked.stderr).splitlines()[0]}")
