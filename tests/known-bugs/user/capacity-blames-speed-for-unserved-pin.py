#!/usr/bin/python3
"""Robots pinned to a version that no server has need no faster model. The control's servers have
that version."""
from script import CONTROL, finish
from sizing import folder, leash

(folder / "fleet.toml").write_text(
    'duration_s = 6\nwarmup_s = 2\n[[robots]]\ncount = 4\nmodel_version = "nav-1"\n'
    '[[servers]]\ncount = 4\nmedian_ms = 72\n' + 'model_version = "nav-1"\n' * CONTROL)
done = leash("capacity", "fleet.toml")
said = done.stdout + done.stderr
finish(
    "a faster model" in said and "nav-1" not in said,
    next((line.strip() for line in said.splitlines() if "faster model" in line or "needs" in line),
         said.strip()))
