"""What a server tells an orchestrator about each of its models."""
import threading
import time

import numpy as np
import pytest

from rig import SMALL, Kserve, get, steady, wait_for

BROKEN = {
    "fails": lambda: (500, "the GPU's context is unusable"),
    "garbles": lambda: {"actions": steady(np.nan)},
    "hangs": lambda: time.sleep(30),
}


def sound(_=None):
    time.sleep(0.02)
    return {"actions": steady(0.5)}


def start(site, first, gpus):
    others = [Kserve(sound).url for _ in range(gpus - 1)]
    server = site.server([first.url, *others] if others else first.url, SMALL + "timeout_s = 2\n")
    return lambda place: get(server.http, f"/models/{place}")[0]


@pytest.mark.parametrize("gpus", [1, 2])
def test_a_model_that_listens_is_not_ready_until_it_answers(site, gpus):
    called, compiled = threading.Event(), threading.Event()

    def compiles(_):
        called.set()
        compiled.wait()
        return sound()

    probe = start(site, Kserve(compiles), gpus)
    assert called.wait(30)
    assert wait_for(lambda: probe(1) == (200 if gpus == 2 else 404), 30)
    assert probe(0) == 503
    compiled.set()
    assert wait_for(lambda: probe(0) == 200, 30)
    assert probe(2) == probe("00") == probe("") == 404


@pytest.mark.parametrize("gpus", [1, 2])
@pytest.mark.parametrize("flaw", BROKEN)
def test_a_model_that_breaks_fails_its_probe_until_it_is_mended(site, flaw, gpus):
    model = Kserve(sound)
    probe = start(site, model, gpus)
    robot = site.robot().drives()
    model.policy = lambda _: BROKEN[flaw]()
    assert wait_for(lambda: probe(0) == 503, 60)
    assert gpus == 1 or probe(1) == 200
    model.policy = sound
    assert wait_for(lambda: probe(0) == 200, 60)
    robot.drives()


def test_a_task_that_the_model_fails_on_fails_no_probe(site):
    failures = []

    def policy(inputs):
        if inputs["prompt"] != [b"juggle"]:
            return sound()
        failures.append(probe(0))
        return 500, "no such task"

    probe = start(site, Kserve(policy), 1)
    site.robot().drives()
    site.robot("juggle")
    assert wait_for(lambda: len(failures) >= 8, 60)
    assert set(failures) == {200}
