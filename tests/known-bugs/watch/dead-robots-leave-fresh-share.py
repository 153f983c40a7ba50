#!/usr/bin/python3
"""Half of a run's robots are frozen in mid-trip for all of the measured time."""
import json

from rig import free_port, need
from script import CONTROL, finish
from watching import FLEET, start_site_of

site = start_site_of(relays=0)
site.write("fleet.toml", f"warmup_s = 4\nduration_s = 10\n{FLEET}[[faults]]\nat_s = 3\n"
                         f"kind = \"{'cut' if CONTROL else 'pause'}\"\ntarget = \"pickers:0-3\"\n")
done = site.leash("run", "fleet.toml", "--out", "out", "--listen", f"127.0.0.1:{free_port()}")
need(done.returncode in (0, 1), done.stderr)
report = json.loads((site.folder / "out/report.json").read_text())
sized = json.loads(site.leash("capacity", "fleet.toml", "--json").stdout)["expiries"][0]
finish(
    report["fresh_share"] > 0.7,
    f"4 of 8 robots had no plan: fresh_share {report['fresh_share']:.2f}, wanting_s "
    f"{report['groups']['pickers']['wanting_s']:.0f} of 80; capacity says 90% is reachable: "
    f"{sized['reachable']}"
)
