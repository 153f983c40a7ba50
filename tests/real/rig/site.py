"""A folder of keys and configs, and the processes that run from it."""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .archive import Archive
from .basics import BUILD, LEASH, ROOT, compile_cpp, free_port, get, need, run, run_to_end, wait_for
from .models import SMALL, VELOCITIES
from .network import Proxy
from .robot import Robot
from .seeds import seeded

LIBRARY = BUILD / "src/library/libleash.so"
REAL = "require_real_time = false\n"
PRETEND = 'hardware = "pretend"\n'


class Site:
    """With `proxied`, nodes reach the relays through `proxies`. A robot stands while its disk is
    slow, so the files are in memory unless the test needs them `on_disk`. A `prefix` goes before
    each command that it spawns, as for another network namespace."""

    def __init__(self, relays=1, relay_keys="", proxied=False, host="127.0.0.1", on_disk=False,
                 prefix=()):
        self.prefix = prefix
        self.folder = Path(tempfile.mkdtemp(prefix="leash-", dir=BUILD if on_disk else "/dev/shm"))
        self.started, self.servers, self.robots = [], [], []
        ports = [free_port() for _ in range(relays)]
        self.addresses = [f"{host}:{port}" for port in ports]
        self.proxies = [Proxy(port) for port in ports if proxied]
        self.dialled = [f"127.0.0.1:{proxy.port}" for proxy in self.proxies] or self.addresses
        self.relays = [None] * relays
        self.keys("init")
        for i, address in enumerate(self.addresses):
            self.write(f"relay-{i}.toml",
                       f'name = "relay-{i}"\nkeyring = "keyring.toml"\n'
                       f'address = "{self.dialled[i]}"\nlisten = "{address}"\nhttp = "{address}"\n'
                       f"relays = {json.dumps(self.dialled)}\n{relay_keys}\n")
            self.start_relay(i)

    def end(self):
        for process in self.started:
            if process.poll() is None:  # Once it has been waited for, its id may be another's.
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def close(self, keep=False):
        self.end()
        if keep or os.environ.get("KEEP"):
            print(f"the site's files are in {self.folder}", file=sys.stderr)
        else:
            shutil.rmtree(self.folder, ignore_errors=True)

    def write(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def leash(self, *words):
        return run_to_end(LEASH, *words, cwd=self.folder, errors="replace")

    def keys(self, verb, *words):
        return run(LEASH, "keys", verb, "keyring.toml", *words, cwd=self.folder)

    def issue(self, name, role):
        if not (self.folder / f"{name}.key").exists():
            self.keys("issue", name, "--role", role)

    def spawn(self, name, *command, env=None, **how):
        """Its output goes to said(name). It and its children end with the site."""
        with open(self.folder / f"{name}.said", "a") as said:
            process = subprocess.Popen(
                list(map(str, [*self.prefix, *command])), cwd=self.folder, start_new_session=True,
                env=os.environ | seeded(BUILD / "python") | (env or {}),
                **{"stdin": subprocess.DEVNULL, "stdout": said, "stderr": said} | how)
        process.name = name
        self.started.append(process)
        return process

    def said(self, name):
        return (self.folder / f"{name}.said").read_text(errors="replace")

    def compile(self, source):
        """Builds a C++ program on the robot library."""
        library, program = LIBRARY.parent, self.folder / Path(source).stem
        compile_cpp(source, program, ["-std=c++20", "-O1", "-I", ROOT / "include", "-I", ROOT],
                    ["-rdynamic", "-L", library, "-lleash", f"-Wl,-rpath,{library}"])
        return program

    def start_relay(self, i=0):
        self.relays[i] = self.spawn(f"relay-{i}", LEASH, "relay", f"relay-{i}.toml")

    def server_config(self, name, url, model=SMALL, slots=1, top=""):
        self.issue(name, "server")
        model = VELOCITIES * ("step_ms" not in model) + model
        return self.write(f"{name}.toml",
                          f'key = "{name}.key"\nrelays = {json.dumps(self.dialled)}\n'
                          f'slots = {slots}\n{top}\n[model]\n'
                          f'url{"s" * isinstance(url, list)} = {json.dumps(url)}\n{model}')

    def server(self, url, model=SMALL, slots=1, top=""):
        """The process, which has a `name` and an `http` address."""
        name, http = f"server-{len(self.servers) + 1}", f"127.0.0.1:{free_port()}"
        config = self.server_config(name, url, model, slots, f'http = "{http}"\n{top}')
        self.servers.append(self.spawn(name, LEASH, "server", config))
        self.servers[-1].http = http
        return self.servers[-1]

    def robot_config(self, name, top="", limits="", log="keep_days = 1\nimages_mb = 0", rest="",
                     relays=None, hardware=PRETEND, on_map=False):
        """Each text is lines of TOML, for that part of the file. The log goes to NAME.log.
        With `on_map`, its pose is its position, as it must be under a fleet manager."""
        self.issue(name, "robot")
        top = "pose_on_map = true\n" * (on_map or "[vda5050]" in rest) + top
        return self.write(f"{name}.toml",
                          f'key = "{name}.key"\nrelays = {json.dumps(relays or self.dialled)}\n'
                          f'{hardware}{top}\n[limits]\n{limits}\n[log]\nfolder = "{name}.log"\n'
                          f"{log}\n{rest}")

    def robot(self, task="go", setup="", prefix=(), **config):
        """Robots are numbered from 1. See robot_program.py for `setup`."""
        number = len(self.robots) + 1
        self.robot_config(f"robot-{number}", **config)
        self.robots.append(Robot(self, f"robot-{number}", number, task, setup, prefix))
        return self.robots[-1]

    def archive(self, more="", keyring="keyring.toml"):
        """`more` is lines for its config. It reads the keyring now, and again at a SIGHUP."""
        return Archive(self, more, keyring)

    def metres(self, *span):
        return sum(robot.metres(*span) for robot in self.robots)

    def status(self, *flags):
        return self.leash("status", *self.addresses, *flags)

    def watch(self):
        """Starts a watcher, and gives the address of its page."""
        page = f"127.0.0.1:{free_port()}"
        self.watcher = self.spawn("watch", LEASH, "watch", *self.addresses, "--listen", page)
        need(wait_for(lambda: get(page, "/healthz")[0] == 200, 10), "the watcher did not start")
        return page
