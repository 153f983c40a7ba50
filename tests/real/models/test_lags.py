"""A model whose answers lag drives nobody, and --check tells a model's true times."""
import re
import threading
import time

import numpy as np
import pytest

from rig import NUMBERED, SMALL, Kserve, now, slow, steady, wait_for

LAGS = "depends on the frames before it"


class Hasty:
    """While it `lags`, it reads its output buffer before the GPU has filled it."""

    def __init__(self, lags):
        self.lags, self.buffer, self.gpu = lags, [steady(0)], threading.Lock()

    def __call__(self, inputs):
        with self.gpu:
            early = self.buffer
            time.sleep(0.02)
            plans = np.array([steady(0) if b"wait" in prompt else steady(0.5, 0.01 * np.sin(state))
                              for prompt, state in zip(inputs["prompt"], np.atleast_1d(
                                  inputs["observation/state"].sum(-1)))])
            self.buffer = plans
            late = self.lags and len(early) == len(plans)
            return {"actions": np.array(early) if late else plans}


def check(site, policy, keys=""):
    done = site.leash("server", site.server_config("gpu", Kserve(policy).url, SMALL + keys),
                      "--check")
    return done.returncode, done.stdout + done.stderr


@pytest.mark.parametrize("keys", ["", "max_batch = 8"])
def test_check_refuses_a_model_that_lags(site, keys):
    status, words = check(site, Hasty(lags=True), keys)
    assert status == 2 and LAGS in words, words
    status, words = check(site, Hasty(lags=False), keys)
    assert status == 0 and "no answer depended on an earlier call" in words, words


def test_a_server_takes_no_model_that_lags(site):
    server = site.server(Kserve(Hasty(lags=True)).url)
    mover, waiter = site.robot("go"), site.robot("wait")
    assert wait_for(lambda: LAGS in site.said(server.name) or waiter.metres() > 0, 60)
    assert site.metres() == 0
    site.server(Kserve(Hasty(lags=False)).url)
    mover.drives()
    assert waiter.metres() == 0


@pytest.mark.parametrize("lags", [True, False])
def test_a_lag_shows_though_only_the_task_and_noise_decide_the_plan(site, lags):
    random, plans = np.random.default_rng(1), [np.array([steady(0)])]

    def policy(inputs):
        time.sleep(0.02)
        waits = b"wait" in inputs["prompt"][0]
        plans.append(np.array([steady(0) if waits else steady(0.5, random.normal(0, 0.01))]))
        return {"actions": plans[-1 - lags]}

    server = site.server(Kserve(policy).url)
    waiter = site.robot("wait")
    assert wait_for(lambda: LAGS in site.said(server.name) or waiter.events("answer"), 60)
    assert (LAGS in site.said(server.name)) == lags
    if not lags:
        site.robot("go").drives()
    assert waiter.metres() == 0


def test_a_lag_shows_though_the_model_refuses_unknown_tasks(site):
    model = Hasty(lags=True)

    def policy(inputs):
        if any(b"wait" in prompt for prompt in inputs["prompt"]):
            raise ValueError("unknown task")
        return model(inputs)

    server = site.server(Kserve(policy).url)
    assert wait_for(lambda: LAGS in site.said(server.name), 60)


def test_a_model_that_begins_to_lag_moves_no_robot_that_waits(site):
    model = Hasty(lags=False)
    server = site.server(Kserve(model).url, slots=2)
    mover, waiter = site.robot("go"), site.robot("wait")
    assert wait_for(lambda: len(waiter.events("answer")) > 30, 60)
    mover.drives()
    model.lags = True
    assert wait_for(lambda: LAGS in site.said(server.name) or waiter.metres() > 0, 60)
    assert waiter.metres() == 0


def test_a_lag_that_begins_after_plans_have_rightly_jumped_moves_no_robot_that_waits(site):
    lags, plans = [], [steady(0)]

    def policy(inputs):
        time.sleep(0.02)
        plans.append(steady(0.2 * float(inputs["observation/state"].ravel()[5]) % 0.9))
        return {"actions": plans[-2 if lags else -1]}

    server = site.server(Kserve(policy).url, SMALL + NUMBERED)
    mover, waiter = site.robot().drives(), site.robot().drives()
    for numbers in (2, 1), (1, 2), (2, 1), (2, 0):
        for robot, number in zip((mover, waiter), numbers):
            robot.do(f"number = {number}")
        calls = len(plans)
        assert wait_for(lambda: len(plans) > calls + 12, 60)
    assert wait_for(lambda: waiter.do("v") == 0, 60)
    lags.append(now())
    assert wait_for(lambda: LAGS in site.said(server.name) or waiter.metres(lags[0]) > 0, 60)
    assert waiter.metres(lags[0]) == 0


def test_a_policy_that_samples_with_no_seed_drives(site):
    random = np.random.default_rng(1)
    policy = slow(0.02, lambda: steady(0.5, random.normal(0, 0.1)))
    status, words = check(site, policy)
    assert status == 0 and "its answers are random" in words, words
    site.server(Kserve(policy).url)
    site.robot().drives(1, seconds=60)


def test_check_refuses_a_model_that_is_too_slow_to_use(site):
    status, words = check(site, slow(0.5, steady(0.5)))
    assert status == 2 and "cannot be used" in words, words


def test_check_times_a_model_and_not_its_cache(site):
    seen = set()

    def policy(inputs):
        state = inputs["observation/state"]
        if state.tobytes() not in seen:
            seen.add(state.tobytes())
            time.sleep(0.02)
        return {"actions": np.array([steady(0.5, row[0]) for row in state])}

    for _ in range(2):  # The second finds the cache that the first has filled.
        status, words = check(site, policy, "max_batch = 4")
        assert status == 0, words
        times = re.findall(r"\d=([\d.]+)", words) + re.findall(r"(?m)^time +([\d.]+) ms", words)
        assert len(times) == 4 and min(map(float, times)) >= 20, words
