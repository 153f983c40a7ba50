#!/usr/bin/env python3
"""Two GPUs of a pod have one version, and the third has another. A robot that is pinned to the
third's stands. Status says that no server has that version, and not that the GPUs differ."""
from rig import Kserve, need, slow, steady, wait_for
from script import CONTROL, finish, start_site

site = start_site()
versions = "222" if CONTROL else "112"
site.server([Kserve(slow(0.05, steady(0.5)), version).url for version in versions])
site.robot().drives()
pinned = site.robot(top='model_version = "nav/2"')
need(wait_for(lambda: pinned.metres() > 0.3 or "is pinned" in site.status().stdout, 30),
     "no finding")
findings = site.status().stdout.split("\n\n")[0]
finish("no server has" in findings and "GPU" not in findings, findings)
