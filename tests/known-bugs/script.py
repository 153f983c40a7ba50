"""What every script needs: a folder, free ports, a verdict, and an end to what it started.

It needs a built checkout. PORTS=LOW-HIGH limits the ports, and KEEP=1 keeps the folder.
"""
import atexit
import contextlib
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LEASH = ROOT / "build/leash"
WORK = Path(tempfile.mkdtemp(prefix="leash-bug-"))
CONTROL = "--control" in sys.argv
started, ports = [], set()


def start_site():
    from rig import Site
    site = Site()
    atexit.register(site.close)
    return site


def finish(shown, figure):
    print(figure, flush=True)
    sys.exit(1 if shown else 0)


def need(holds, what):
    if not holds:
        print(f"no verdict: {what}", flush=True)
        sys.exit(2)


def run(*command, **how):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **how)
    need(done.returncode == 0, f"{command[:2]} failed: {(done.stdout + done.stderr)[-600:]}")
    return done.stdout


def build_robot(source):
    """Leaves it in WORK, as `robot`."""
    library = ROOT / "build/src/library"
    run("g++", "-std=c++20", "-O1", "-pthread", "-rdynamic", "-I", ROOT / "include", source,
        "-o", WORK / "robot", "-L", library, "-lleash", f"-Wl,-rpath,{library}")


def wait_for(condition, seconds):
    end = time.monotonic() + seconds
    while not condition() and time.monotonic() < end:
        time.sleep(0.02)
    return condition()


def free_port():
    """One that is free for both UDP and TCP."""
    low, high = map(int, os.environ.get("PORTS", "20000-32000").split("-"))
    while True:
        port = random.SystemRandom().randint(low, high)
        with contextlib.suppress(OSError), socket.socket() as tcp, \
                socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind(("127.0.0.1", port))
            udp.bind(("127.0.0.1", port))
            if port not in ports:
                ports.add(port)
                return port


@atexit.register
def clean_up():
    for process in started:
        process.kill()
        process.wait()
    if os.environ.get("KEEP"):
        print(f"the run's files are in {WORK}", file=sys.stderr)
    else:
        shutil.rmtree(WORK, ignore_errors=True)


def no_verdict(*error):
    sys.__excepthook__(*error)
    print("no verdict: the script failed", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = no_verdict
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
need(LEASH.exists(), "build/leash is not built")
