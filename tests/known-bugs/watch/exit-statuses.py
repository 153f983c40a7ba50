#!/usr/bin/python3
"""Three cases for which the documents give exit status 2.

--control: their neighbours, which do give 2.
"""
import shutil
import signal
import subprocess
import time

from rig import CONTROL, LEASH, Site, WORK, finish, leash, need, started

(WORK / "s.toml").write_text(
    "warmup_s = 0\nduration_s = 3\n[relays]\ncount = 1\n[[robots]]\ncount = 2\n"
    "[[servers]]\ncount = 4\nmedian_ms = 100\n"
)
exits = {}
need(leash("run", WORK / "s.toml", "--out", WORK / "out").returncode == 0, "the run was not sound")
if CONTROL:
    (WORK / "out/records/physics.0.rec").unlink()
else:
    shutil.rmtree(WORK / "out/logs")
exits["audit of a sound run, copied in part"] = leash("audit", WORK / "out").returncode

started.append(
    run := subprocess.Popen(
        [LEASH, "run", WORK / "s.toml", "--out", WORK / "cut"],
        stderr=subprocess.DEVNULL,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
)
time.sleep(1.5)
run.send_signal(signal.SIGINT)
run.wait()
exits["an interrupted run"] = leash("audit", WORK / "cut").returncode if CONTROL else run.returncode

site = Site()
site.watch()
site.relays[0].kill()
time.sleep(3)
exits["status with no relay"] = leash(
    "status", site.addresses[0] if CONTROL else site.page
).returncode
finish(set(exits.values()) == {2}, exits)
