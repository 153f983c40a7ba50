"""What fails a trial however the host behaved: a crash, or a broken promise."""
import contextlib
import json
import re
import signal
import time
from datetime import datetime
from pathlib import Path

from .basics import CRASHES, now
from .stalls import Stalls


@contextlib.contextmanager
def promise():
    """For assertions that no stall can excuse. It also serves as a decorator."""
    try:
        yield
    except AssertionError as failure:
        raise AssertionError(f"BROKEN PROMISE: {failure}") from failure


def missed_ticks(shown):
    """The time of each run of them in the output of `leash log show`, by now()'s clock."""
    return [datetime.fromisoformat("".join(when)).timestamp() - time.time() + now()
            for when in re.findall(r"^(\S+ \S+) (\S+) .*computer froze", shown, re.M)]


def check_audit(robot):
    """Its log breaks no promise, but for those missed ticks at which the witness saw a stall."""
    audit = robot.site.leash("audit", "--json", robot.log)
    if audit.returncode != 0:
        report = json.loads(audit.stdout)
        missed = missed_ticks(robot.site.leash("log", "show", robot.log).stdout)
        assert missed and report["broken_promises"] == report["missed_ticks"], report["findings"]
        assert all(map(Stalls().may_have_cost, missed)), f"on a calm host: {report['findings']}"


def faults_that_bind(site, test):
    """Of a site that has ended."""
    for process in site.started:
        if -process.returncode in CRASHES:
            yield (f"CRASHED: {process.name}, by {signal.Signals(-process.returncode).name}: "
                   f"{site.said(process.name)[-600:]}")
    if not test.get_closest_marker("spoils_logs"):
        for log in filter(Path.is_dir, site.folder.glob("*.log")):
            audit = site.leash("audit", "--json", log)
            report = json.loads(audit.stdout) if audit.returncode == 1 else None
            # A log alone cannot tell whose fault a missed tick is.
            if report and report["broken_promises"] > report["missed_ticks"]:
                yield f"BROKEN PROMISE in {log}: {report['findings']}"
