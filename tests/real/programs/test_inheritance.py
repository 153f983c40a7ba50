"""A robot does not suffer from its program's priority, descriptors, limits or haste."""
import os
from pathlib import Path

import pytest

from rig import Kserve, now, slow, steady, wait_for


@pytest.fixture(autouse=True)
def model(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)


def test_only_threads_with_deadlines_are_urgent_and_they_hand_that_down_to_none(site):
    if os.system("chrt -f 50 true"):
        pytest.skip("no real-time priority")
    robot = site.robot(setup="""
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
def started():
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
""").drives()
    policies = {((task / "comm").read_text().strip(), os.sched_getscheduler(int(task.name)))
                for task in Path(f"/proc/{robot.process.pid}/task").iterdir()}
    urgent = os.SCHED_FIFO | os.SCHED_RESET_ON_FORK
    assert {one for one in policies if one[0].startswith("leash-") and one[1] != os.SCHED_OTHER} \
        == {("leash-tick", urgent), ("leash-watch", urgent)}


def test_nothing_takes_the_place_of_a_closed_standard_error(site):
    robot = site.robot(setup="os.close(2)")
    assert robot.do("os.readlink('/proc/self/fd/2')") == "/dev/null"
    robot.drives()
    with pytest.raises(Exception, match="ValueError.*standard error"):
        robot.do("os.dup2(os.pipe()[1], 2); leash.descriptor_base(2, '{linear_m_s}')")


def test_a_robot_drives_on_though_no_thread_can_start(site):
    is_root = os.geteuid() == 0  # The limit does not bind root.
    robot = site.robot(relays=[f"localhost:{site.addresses[0].split(':')[1]}"],
                       prefix=["setpriv", "--bounding-set=-sys_resource,-sys_admin"] * is_root)
    robot.drives().do("import resource")
    if is_root:
        robot.do("os.setresuid(65534, -1, -1)")
    robot.do("resource.setrlimit(resource.RLIMIT_NPROC, (1, 1))")
    after_a_look_up = now() + 6
    assert wait_for(lambda: robot.metres(after_a_look_up) > 0, 30), robot.said()


def test_a_robot_with_named_interfaces_drives_on_with_no_descriptor_free(site):
    robot = site.robot(top='interfaces = ["lo"]', setup="import resource").drives()
    robot.do("resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))")
    after_a_look_up = now() + 2
    assert wait_for(lambda: robot.metres(after_a_look_up) > 0, 20), robot.said()


@pytest.mark.parametrize("call", ["set_radio(f'dock-{n % 2}', 72)", "set_model(f'v{n % 2}')"])
def test_a_setter_that_is_called_with_no_pause_piles_nothing_up(site, call):
    robot = site.robot(setup="from resource import getrusage").drives()
    before_kb = robot.do("getrusage(0).ru_maxrss")
    robot.do(f"for n in range(600_000): robot.{call}")
    assert robot.do("getrusage(0).ru_maxrss") - before_kb < 10_000
    robot.do("robot.set_model('')")
    robot.drives()
