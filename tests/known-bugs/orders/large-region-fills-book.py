#!/usr/bin/python3
"""A region has 400 sites, and one of them runs. Fifteen limits and eight holds are given, each for
the whole region. That site should take them all.

--control: The region has 4 sites.
"""
from rig import free_port
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site)
office.plan("leeds")
nowhere = f"127.0.0.1:{free_port()}"
for i in range(3 if CONTROL else 399):
    # Each is made by itself, since a change within the region reads every keyring there.
    keyring = office.hub.folder / f"s{i}.toml"
    office.keys("init", keyring)
    office.keys("site", keyring, "--relay", nowhere, "--planned-slots", 1)
    keyring.rename(office.hub.folder / "region" / keyring.name)
office.issue("desk")
office.start("leeds")
said = [office.run(*verb, "--all", "--why", "one of many", "--timeout", 2).stderr
        for verb in [("limit", 0.9)] * 15 + [("hold",)] * 8]
refused = sum("leaves no room" in words for words in said)
finish(refused > 0, f"{refused} of {len(said)} orders were refused for want of room")
