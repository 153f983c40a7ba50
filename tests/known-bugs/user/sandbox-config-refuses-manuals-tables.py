#!/usr/bin/python3
"""A sandbox's robot must take logs.md's setting under [log]. The control writes it as a dotted
key."""
from rig import LEASH, free_port, need, wait_for
from script import CONTROL, finish, start_site

site = start_site()
site.spawn("sandbox", LEASH, "sandbox", "box", "--pretend", "--address", f"127.0.0.1:{free_port()}",
           "--model", f"ws://127.0.0.1:{free_port()}", "--set", "robot.limits.base_timeout_ms=40")
need(wait_for(lambda: "Ctrl-C" in site.said("sandbox"), 20), "no sandbox")
config, line = site.folder / "box/robot-1.toml", "images_gb_a_day = 1000\n"
text = config.read_text()
config.write_text(text.replace("[log]\n", f"[log]\n{line}") if "[log]\n" in text else
                  text + ("log." if CONTROL else "[log]\n") + line)
checked = site.leash("robot", "box/robot-1.toml", "--check")
finish(checked.returncode and "log.images_gb_a_day" not in checked.stderr,
       f"status {checked.returncode} {checked.stderr.strip()}")
