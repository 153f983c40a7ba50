"""What a robot has told anybody is in its log, though it is killed at once."""
import json
import time
from pathlib import Path

import numpy as np
import pytest

from rig import Kserve, get, need, run, slow, steady, wait_for


def test_a_relays_reason_outlasts_a_crash(site):
    server = site.server(Kserve(slow(0.1, steady(0.5))).url, slots=2)
    robot = site.robot().drives()
    page = site.watch()
    time.sleep(1)
    server.kill()

    def cause():
        status, text = get(page, "/robot.json?name=robot-1")
        return status == 200 and json.loads(text).get("cause")

    need(wait_for(lambda: cause() == "no_servers", 20), "the relay gave no reason")
    time.sleep(1)
    robot.kill()
    shown = site.leash("log", "show", robot.log).stdout
    assert "the relay has no server" in shown.rpartition(" starts")[2]


@pytest.mark.parametrize("listener", ["on_task_end(lambda _: die())",
                                      "on_answer(lambda answer: answer.done and die())"])
def test_a_done_is_in_the_log_before_a_listener_hears_it(site, listener):
    done = np.float32([0])

    def policy(_):
        time.sleep(0.05)
        return {"actions": steady(0.5), "done": done.copy()}

    shim = site.folder / "slow_write.so"
    run("gcc", "-shared", "-fPIC", Path(__file__).parent / "slow_write.c", "-o", shim)
    site.server(Kserve(policy).url, slots=2)
    robot = site.robot(prefix=["env", f"LD_PRELOAD={shim}"],
                       setup="def die(): os.kill(os.getpid(), 9)").drives()
    robot.do(f"robot.{listener}")
    done[0] = 0.7
    assert robot.process.wait(30) == -9
    assert "done = 0.7" in site.leash("log", "show", robot.log).stdout
