"""The test's handle on a robot_program.py."""
import csv
import json
import os
import shlex
import subprocess
import sys
import threading
from pathlib import Path

from .basics import need, now, wait_for

HERE = Path(__file__).resolve().parent
FRAME = HERE / "frame.jpg"
PYTHON = shlex.split(os.environ.get("ROBOT_PYTHON", "")) or [sys.executable]


class Robot:
    """Its state is x, y, yaw, v, w and its number."""

    def __init__(self, site, name, number, task, setup, prefix):
        self.site, self.name, self.number = site, name, number
        self.log = site.folder / f"{name}.log"
        self._events_file = open(site.folder / f"{name}.events", "a+")
        self._events_file.seek(0)
        self._events, self._unread, self._reading = [], "", threading.Lock()
        self.start(task, setup, prefix)

    def start(self, task="go", setup="", prefix=()):
        """Starts a boot. Events go on in the same list."""
        self.process = self.site.spawn(
            self.name, *prefix, *PYTHON, "-B", HERE / "robot_program.py", self.name,
            self.number, task, setup, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def do(self, code):
        """Runs Python in the robot's process, where `robot` is its leash.Robot. Gives the value."""
        print(json.dumps(code), file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        need(line, f"{self.name} has ended: {self.said()}")
        reply = json.loads(line)
        need("value" in reply, f"{code}: {reply.get('error')}")
        return reply["value"]

    def exit(self):
        self.process.stdin.close()
        return self.process.wait(30)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def said(self):
        return self.site.said(self.name)

    def events(self, kind, start=0, end=float("inf")):
        """Each is parsed once, since the test's models wait for the interpreter meanwhile."""
        with self._reading:
            *lines, self._unread = (self._unread + self._events_file.read()).split("\n")
            self._events += map(json.loads, lines)
        return [event[1:] for event in self._events if event[0] == kind and start <= event[1] < end]

    def ticks(self, *span):
        """(time, v, w, x, y, yaw) for each command that reached the wheels."""
        return self.events("tick", *span)

    def metres(self, *span):
        return sum(abs(tick[1]) for tick in self.ticks(*span)) * 0.02

    def drives(self, metres=0.3, seconds=30):
        """Waits until it has driven so far from now."""
        start = now()
        need(wait_for(lambda: self.metres(start) > metres, seconds),
             f"{self.name} did not drive: {self.said()}")
        return self

    def rows(self):
        """Those of `leash log export`."""
        table = self.site.folder / f"{self.name}.csv"
        self.site.leash("log", "export", self.log, "--csv", table)
        return list(csv.DictReader(table.read_text().splitlines()))

    def logged(self):
        """The rows for ticks on a plan."""
        return [row for row in self.rows() if row["source"] == "plan"]
