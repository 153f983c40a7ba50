#!/usr/bin/python3
"""Sixty real robots start at once in a cell that carries a fifth of their frames. The verdict must
not blame their sound servers. It calls some too slow, and names the full cell last.

--control: twelve cells.
"""
import json
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.request import urlopen

from rig import LEASH
from script import CONTROL, finish

FLEET = """duration_s = 20
limits.expire_after_ms = 1500
robots = {count = 60, views = 2, frame_kb = 33}
servers = {count = 20}
radios = %s"""
with tempfile.TemporaryDirectory(prefix="leash-relay-") as folder:
    file = Path(folder, "fleet.toml")
    file.write_text(FLEET % ("{cells = 12}" if CONTROL else "{cells = 1, mbit_s = [26]}"))
    with subprocess.Popen([LEASH, "run", file, "--out", Path(folder, "out")], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as run:
        page = next(line for line in run.stdout if "http://" in line).split()[-1]
        blamed = 0
        for _ in range(25):
            time.sleep(1)
            cause = json.load(urlopen(page + "status.json"))["verdict"]["cause"]
            blamed += cause in ("servers_slow", "model_slowed")
        run.communicate()
finish(blamed > 3, f"{blamed} of 25 verdicts blame the servers")
