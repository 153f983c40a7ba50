"""Programs that a Python listener starts."""
import signal

import pytest

from rig import wait_for

SETUP = """
import signal, subprocess
children = []
def start(*_):
    children.append(subprocess.Popen(["sleep", "90"]))  # Say, a beeper.
"""


def test_with_a_handler_for_sigterm_a_listeners_child_can_be_terminated(site):
    robot = site.robot(task="", setup=SETUP)
    robot.do("signal.signal(signal.SIGTERM, lambda *_: sys.exit(1)); robot.on_task_end(start)")
    robot.do("robot.finish_task(robot.set_task('go'))")
    assert wait_for(lambda: robot.do("len(children)"), 20)
    robot.do("time.sleep(0.2) or children[0].terminate()")
    assert wait_for(lambda: robot.do("children[0].poll() is not None"), 20)


def test_with_no_handler_no_sigterm_can_end_the_robot_on_a_listeners_thread(site):
    robot = site.robot(task="", setup=SETUP)
    robot.do("robot.on_task_end(lambda _: children.extend(signal.pthread_sigmask(0, ())))")
    robot.do("robot.finish_task(robot.set_task('go'))")
    assert wait_for(lambda: signal.SIGTERM in robot.do("list(map(int, children))"), 20)


@pytest.mark.parametrize("handler", ["signal.SIG_IGN", "lambda *_: None"])
def test_a_listener_leaves_sigterm_to_a_program_that_waits_for_it(site, handler):
    robot = site.robot(task="", setup=f"""{SETUP}
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
signal.signal(signal.SIGTERM, {handler})
def signalled(_):
    os.kill(os.getpid(), signal.SIGTERM)
    children.append(None)
""")
    robot.do("robot.on_task_end(signalled); robot.finish_task(robot.set_task('go'))")
    assert wait_for(lambda: robot.do("len(children)"), 20)
    assert robot.do("bool(signal.sigtimedwait([signal.SIGTERM], 0))")
