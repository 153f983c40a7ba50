#!/usr/bin/python3
"""A report must tell of a scenario's only fault, or say that it was never made. In the control it
comes in time."""
from script import CONTROL, finish
from sizing import SMALL_FLEET, folder, leash

(folder / "fleet.toml"
 ).write_text(SMALL_FLEET +
              f'[[faults]]\nat_s = {4 if CONTROL else 30}\nkind = "kill"\ntarget = "relays:0"\n')
done = leash("sim", "fleet.toml", "--out", "out")
said = (done.stdout + done.stderr).strip()
finish(not any(word in said for word in ("kill", "fault", "at_s")),
       f"status {done.returncode}: {said.splitlines()[-1]}")
