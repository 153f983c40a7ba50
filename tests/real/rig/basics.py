"""The build, the clock, ports and commands."""
import contextlib
import os
import random
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
BUILD = Path(os.environ.get("LEASH_BUILD", ROOT / "build")).resolve()
LEASH = BUILD / "leash"
CRASHES = {signal.SIGABRT, signal.SIGBUS, signal.SIGFPE, signal.SIGILL, signal.SIGSEGV}

_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_given = set()


class NoVerdict(Exception):
    """The set-up failed, so the run says nothing of what it was meant to show."""


class HostStalled(NoVerdict):
    """Bare timers show that the host left no time for what the run waited for."""


def need(holds, what):
    if not holds:
        raise NoVerdict(what)


def now():
    """The clock of every robot on this machine."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def wait_for(condition, seconds):
    end = now() + seconds
    while not (result := condition()) and now() < end:
        time.sleep(0.02)
    return result


def run_to_end(*command, **how):
    """It may fail, but not crash."""
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **how)
    assert -done.returncode not in CRASHES, (
        f"CRASHED: {command[:2]}, by {signal.Signals(-done.returncode).name}: {done.stderr[-600:]}")
    return done


def run(*command, **how):
    """The output of a command that must succeed."""
    done = run_to_end(*command, **how)
    need(done.returncode == 0, f"{command[:2]} failed: {(done.stdout + done.stderr)[-600:]}")
    return done.stdout


def compile_cpp(source, program, flags, libraries, **how):
    """Many tests build the same program, so it goes through the cache."""
    run("ccache", "g++", "-pthread", *flags, "-c", source, "-o", f"{program}.o", **how)
    run("g++", "-pthread", f"{program}.o", *libraries, "-o", program, **how)


def _own_ports():
    """Tests that run side by side each have a part of the range, so that none takes the port of
    another's node while that node is down. The range lies above those that Linux hands out, and
    above DDS's, to each of which the tests of tests/ros send their announcements."""
    low, high = map(int, os.environ.get("PORTS", "61000-65500").split("-"))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    return range(low + worker, high + 1, int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)))


def free_port():
    """One that is free for both UDP and TCP."""
    while True:
        port = random.SystemRandom().choice(_own_ports())
        with contextlib.suppress(OSError), socket.socket() as tcp, \
                socket.socket(type=socket.SOCK_DGRAM) as udp:
            tcp.bind(("127.0.0.1", port))
            udp.bind(("127.0.0.1", port))
            if port not in _given:
                _given.add(port)
                return port


def get(address, path, patience=3):
    """The status and the body. The status is 0 if there was no reply."""
    try:
        with _opener.open(f"http://{address}{path}", timeout=patience) as reply:
            return reply.status, reply.read().decode(errors="replace")
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode(errors="replace")
    except OSError as error:
        return 0, str(error)


def metrics(address):
    status, text = get(address, "/metrics")
    lines = (line.rsplit(" ", 1) for line in text.splitlines()
             if status == 200 and not line.startswith("#"))
    return {name: float(value) for name, value in lines}
