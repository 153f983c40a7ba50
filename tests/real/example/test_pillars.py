"""A short version of examples/pillars. It waits for tasks to end, and sets them no pace."""
import csv
import os
import re
import sys

from rig import BUILD, LEASH, ROOT, free_port
from rig import run as run_well
from rig.basics import HostStalled
from rig.stalls import Stalls
from rig.verdicts import missed_ticks

EXAMPLE = ROOT / "examples/pillars"


def test_a_net_that_is_trained_from_pixels_finds_the_pillars(make_site):
    site = make_site(relays=0)
    run = site.spawn("run", sys.executable, "-B", EXAMPLE / "run.py", "--updates", 1000,
                     "--robots", 2, "--tasks", 2, "--ms", 72, "--seconds", 200, "--out", "out",
                     "--address", f"127.0.0.1:{free_port()}",
                     env={"PATH": f"{BUILD}:{os.environ['PATH']}"})
    assert run.wait() == 0, site.said("run")
    # A robot that a stall leaves to roll on could end one too far off.
    assert int(re.search(r"(\d+) tasks done", site.said("run"))[1]) >= 2, site.said("run")
    assert (site.folder / "out/72ms/path.png").stat().st_size > 0


def test_a_net_that_is_retrained_from_one_rescue_needs_no_other(make_site):
    """By the commands of docs/example.md."""
    site = make_site(relays=0)

    def drive(name, *flags):
        example = site.spawn(name, sys.executable, "-B", EXAMPLE / "run.py", "--updates", 1000,
                             "--robots", 1, "--tasks", 1, "--seconds", 100, "--rescue", "script",
                             "--out", "out", "--address", f"127.0.0.1:{free_port()}", *flags,
                             env={"PATH": f"{BUILD}:{os.environ['PATH']}"})
        assert example.wait() == 0 and "1 tasks done" in site.said(name), site.said(name)
        run_well(sys.executable, ROOT / "examples/training_table.py", name,
                 "out/150ms/site/robot-1-log", "--leash", LEASH, cwd=site.folder)
        return next(csv.DictReader((site.folder / name / "tasks.csv").open()))

    assert drive("before").items() >= {"outcome": "done", "persons": '["operator"]'}.items()
    shown = site.leash("log", "show", "out/150ms/site/robot-1-log").stdout
    rescue = re.search("(?s)taken over by.*no operator's order binds it", shown)[0]
    if any(map(Stalls().may_have_cost, missed_ticks(rescue))):
        raise HostStalled("a stall cost the rescue a tick, so the table lacks 2 s of the lesson")
    assert drive("after", "--learn", "before").items() >= {
        "outcome": "done", "persons": "[]"}.items()


def test_its_glue_is_at_most_40_lines():
    glue = "".join((EXAMPLE / name).read_text() for name in ("robot.py", "serve.py"))
    assert len([line for line in glue.splitlines() if line]) <= 40
