#!/usr/bin/python3
"""After a simulation, its records/twins.json is replaced by that of another run."""
import json
import shutil

from script import CONTROL, finish
from watching import FLEET, start_site_of

site = start_site_of(relays=0)
for name, seconds in ("out", 30), ("other", 15):
    site.write(f"{name}.toml", f"warmup_s = 2\nduration_s = {seconds}\n{FLEET}[[faults]]\n"
                               'at_s = 5\nfor_s = 10\nkind = "kill"\ntarget = "pool"\n')
    site.leash("sim", f"{name}.toml", "--out", name)


def lost():
    return json.loads((site.folder / "out/report.json").read_text())["faults"][0]["metres_lost"]


before = lost()
if not CONTROL:
    shutil.copy(site.folder / "other/records/twins.json", site.folder / "out/records")
audit = site.leash("audit", "out")
finish(
    audit.returncode == 0 and lost() != before,
    f"the outage cost {before:.0f} m; the audit exits with {audit.returncode}, and says "
    f"{lost():.0f} m"
)
