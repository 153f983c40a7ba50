"""The witness voids a trial for the host's stalls alone, and never excuses a crash or a promise.

These tests write their stalls into the record, since real ones would hit the tests beside them.
"""
import os
import re
import shutil
import subprocess
import sys

import pytest

from rig import ROOT, now
from rig.stalls import needs_calm, witness

STALL = 'echo late 0 1 1.5 >>"$LEASH_WITNESS"'
VOID, NONE = "HOST STALLED", "NO VERDICT"


@pytest.fixture(autouse=True)
def own_run(monkeypatch):
    if not witness.may_watch():
        pytest.skip("no real-time priority")
    monkeypatch.delenv("LEASH_RETRY_UNTIL", raising=False)
    monkeypatch.delenv("PYTEST_XDIST_WORKER", raising=False)
    needs_calm(now(), now() + 7)  # A real stall would change the count of trials.


def judge(script, folder, *prefix):
    """The script finds the number of its trial in $n. Gives the status, the trials and the text."""
    done = subprocess.run(
        [*prefix, ROOT / "tools/witness.py", "sh", "-c",
         f"echo >>trials; n=$(wc -l <trials); {script}"],
        cwd=folder, capture_output=True, text=True)
    return done.returncode, len((folder / "trials").read_text()), done.stdout


@pytest.mark.parametrize("void, calm", [(0, 1), (1, 0)])
def test_only_the_calm_trial_counts_whatever_the_void_one_gave(tmp_path, void, calm):
    status, trials, said = judge(f"[ $n != 1 ] && exit {calm}; {STALL}; exit {void}", tmp_path)
    assert (status, trials) == (calm, 2) and VOID in said


def test_a_failure_on_a_calm_host_is_not_tried_again(tmp_path):
    assert judge("[ $n != 1 ]", tmp_path)[:2] == (1, 1)


@pytest.mark.parametrize("prefix, most", [((), 3), (("env", "LEASH_RETRY_UNTIL=1"), 1)])
def test_void_trials_that_pass_give_no_verdict(tmp_path, prefix, most):
    status, trials, said = judge(STALL, tmp_path, *prefix)
    assert (status, trials) == (77, most) and said.splitlines()[-1].startswith(NONE)


def test_late_in_a_run_a_void_trial_that_drags_on_is_cut_short(tmp_path):
    status, _, said = judge(f"{STALL}; sleep 900", tmp_path, "env", "LEASH_RETRY_UNTIL=1")
    assert status == 77 and "cut short" in said


@pytest.mark.parametrize("ending", ["kill -SEGV $$", "echo BROKEN PROMISE; exit 1",
                                    "echo Terminated by signal 11; exit 1",  # In EXPECT_EXIT.
                                    "echo WARNING: ThreadSanitizer: data race; exit 66"])
def test_a_crash_or_a_broken_promise_fails_a_void_trial(tmp_path, ending):
    status, trials, _ = judge(f"{STALL}; {ending}", tmp_path)
    assert status not in (0, 77) and trials == 1


@pytest.mark.parametrize("ending, expected", [
    ("exit 1", (77, 3)), ("exit 0", (77, 3)), ("echo BROKEN PROMISE; exit 1", (1, 1))])
def test_a_tick_in_doubt_never_passes_and_hides_no_broken_promise(tmp_path, ending, expected):
    assert judge(f"echo 1 tick was missed amid short stalls; {ending}", tmp_path)[:2] == expected


def test_a_timer_that_is_held_up_voids_the_trial(tmp_path):
    timers = "$(sed s/$$// /proc/$PPID/task/$PPID/children)"
    status, trials, said = judge(
        f"[ $n != 1 ] && exit; t={timers}; kill -STOP $t; sleep 0.3; kill -CONT $t", tmp_path)
    assert status == 0 and trials > 1 and "lost" in said


def test_a_trial_that_freezes_itself_counts(tmp_path):
    assert judge("(sleep 0.3; kill -CONT $$) & kill -STOP $$; exit 1", tmp_path)[:2] == (1, 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="it drops a capability")
def test_without_priority_every_trial_counts_and_that_is_said(tmp_path):
    status, trials, said = judge(f"{STALL}; exit 1", tmp_path,
                                 "prlimit", "--rtprio=0", "setpriv", "--bounding-set=-sys_nice")
    assert (status, trials) == (1, 1) and "NO WITNESS" in said


@pytest.mark.parametrize("lines, is_void", [
    (["late 0 1 1.025"], False),
    (["late 0 1 1.025", "delicate 0 0.5 1.01"], True),
    (["late 0 1 1.025", "delicate 0 2 3"], False),
    (["late 0 1 1.009", "delicate 0 0.5 1.01"], True),
    (["late 0 1 1.005", "delicate 0 0.5 1.01"], False),
    (["late 0 1 1.035"], True),
    ([f"late 0 {at / 4} {at / 4 + 0.011}" for at in range(400)], False),
    ([f"late {at % 2} {at / 20} {at / 20 + 0.004}" for at in range(2400)], False),
    ([f"late 0 {at / 20} {at / 20 + 0.004}" for at in range(40)], True),
    ([f"late 0 {at / 4} {at / 4 + 0.025}" for at in range(8)], True),
    ([f"late 0 {at * 10} {at * 10 + 0.025}" for at in range(12)], False),
    ([f"late 0 {at * 4} {at * 4 + 0.025}" for at in range(30)], True),
    (["late 0 1 3", "starved 0 1 3"], True),
    # A real-time thread hogs the core. That hides no stall at another time.
    (["late 0 1 1.05", "starved 0 0.1 1", "delicate 0 0 9"], False),
    (["late 0 5 5.05", "starved 0 0.1 1", "delicate 0 0 9"], True),
])
def test_the_rule(tmp_path, lines, is_void):
    (tmp_path / "record").write_text("".join(f"{line}\n" for line in lines))
    assert bool(witness.Record(tmp_path / "record").why_void(120)) == is_void


CASES = """
import os, pathlib, pytest, signal
from rig import run
from rig.stalls import own_record
from rig.verdicts import promise

def stall(once=""):
    if not once or not os.path.exists(once):
        pathlib.Path(once or os.devnull).touch()
        own_record().add("late", 0, 1, 2)
        return True

def test_fails_only_when_void(): assert not stall("a")
def test_passes_only_when_void(): assert stall("b")
def test_always_void(): stall()
@pytest.mark.timeout(1)
def test_hangs(): signal.pause()
def test_dies(): stall(), os.kill(os.getpid(), signal.SIGKILL)
def test_its_program_crashes(site): stall(), site.spawn("x", "sh", "-c", "kill -SEGV $$").wait()
def test_its_command_crashes(): stall(), run("sh", "-c", "kill -SEGV $$")
def test_breaks_a_promise():
    with promise(): assert not stall()
def test_its_log_breaks_a_promise(site):
    robot = site.robot()
    assert __import__("rig").wait_for(robot.ticks, 60) and robot.exit() == 0
    segment = max(robot.log.glob("*.leashlog"), key=os.path.getsize)
    data = bytearray(segment.read_bytes())
    data[len(data) // 2] ^= 1
    segment.write_bytes(data)
    stall()
"""


def test_pytest_judges_by_the_same_rules(tmp_path, monkeypatch):
    for name in "conftest.py", "pytest.ini":
        shutil.copy(ROOT / "tests/real" / name, tmp_path)
    (tmp_path / "rig").symlink_to(ROOT / "tests/real/rig")
    (tmp_path / "test_cases.py").write_text(CASES)
    began = now()
    said = subprocess.run([sys.executable, "-B", "-m", "pytest", "-rfEps", "--tb=no"], cwd=tmp_path,
                          capture_output=True, text=True).stdout
    if re.search(f"{VOID}.*(?<!core 0 lost 1000 ms within 2 s)$", said, re.M):
        needs_calm(began, now())  # Its own witness met a stall that no case wrote.
    for line in ("PASSED test_cases.py::test_fails_only_when_void",
                 "FAILED test_cases.py::test_passes_only_when_void",
                 "FAILED test_cases.py::test_dies",
                 "FAILED test_cases.py::test_hangs",
                 "FAILED test_cases.py::test_its_command_crashes",
                 "FAILED test_cases.py::test_breaks_a_promise",
                 "ERROR test_cases.py::test_its_program_crashes",
                 "ERROR test_cases.py::test_its_log_breaks_a_promise"):
        # A message that quoted the cases' crashes would make this failure bind.
        if line not in said:
            pytest.fail(f"it did not say {line}")
    assert (said.count(NONE), said.count("1 skipped")) == (1, 1)
