#!/usr/bin/python3
"""York leaves with a keyring that lists no sites, as those of b9fe3438 do not, and runs on. A new
site takes its name. A region's hold by an older key must not exit with 0.

--control: the keyring has its list.
"""
import shutil

from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, leeds=1, york=1)
shutil.copy(office.hub.folder / "desk.key", office.hub.folder / "old.key")
keyring = office.hub.folder / "region/york.toml"
if not CONTROL:
    lines = keyring.read_text().splitlines(keepends=True)
    keyring.write_text("".join(line for line in lines if "region-site:" not in line))
office.install("york")
office.plan("york")
office.issue("desk")
office.install("leeds")
office.start("york")
done = office.run("hold", "--all", "--why", "spill", key="old")
finish(done.returncode == 0, f"the hold exits with {done.returncode}")
