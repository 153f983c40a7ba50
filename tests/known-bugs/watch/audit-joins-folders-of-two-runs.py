#!/usr/bin/python3
"""One scenario runs twice on two machines. The audit is given a folder from each run."""
from rig import LEASH, free_port, need
from script import CONTROL, finish
from watching import FLEET, start_site_of

site = start_site_of(relays=0)
site.write("fleet.toml", "warmup_s = 1\nduration_s = 5\n" + FLEET)
for day in "monday", "tuesday":
    first = free_port()
    second = next(port for port in iter(free_port, 0) if abs(port - first) > 4)
    runs = [
        site.spawn(f"{day}-{me}", LEASH, "run", "fleet.toml", "--out", f"{day}-{me}", "--me", me,
                   "--machines", f"127.0.0.1:{first},127.0.0.1:{second}", "--keyring",
                   "keyring.toml", "--place", "relays=0", "--place", "pool=0", "--place",
                   "pickers=1", "--listen", f"127.0.0.1:{free_port()}") for me in (0, 1)
    ]
    need([run.wait(40) for run in runs] == [0, 0], site.said(f"{day}-0") + site.said(f"{day}-1"))
audit = site.leash("audit", "tuesday-0" if CONTROL else "monday-0", "tuesday-1")
lines = [" ".join(line.split()) for line in audit.stdout.splitlines() if line.startswith("P5")]
finish("BROKEN" in str(lines), f"exit {audit.returncode}: {lines or audit.stderr.strip()}")
