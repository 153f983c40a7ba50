"""No robot drives on a reply that does not say whose it is, unless the operator says so."""
import asyncio
import itertools
import time

import numpy as np
import pytest

from rig import NUMBERED, SMALL, Kserve, Openpi, now, slow, steady, wait_for
from rig.models import Handler
from rig.stalls import needs_calm
from rig.verdicts import promise


def check(site, url, model=SMALL):
    done = site.leash("server", site.server_config("checked", url, model), "--check")
    return done.returncode, done.stdout + done.stderr


def turns_on_anothers_plan(site):
    """Odd robots are told to turn left, and even ones right."""
    return [tick[0] for robot in site.robots for tick in robot.ticks()
            if tick[2] * (1 if robot.number % 2 else -1) < 0]


def says(site, server, words):
    return wait_for(lambda: words in site.said(server.name), 20)


@pytest.mark.parametrize("echoes", [False, True])
def test_crossed_replies_drive_nobody(site, echoes):
    """Something before the model gives each of two calls that run together the other's reply."""
    running = []

    async def policy(inputs):
        number = inputs["observation/state"][5]
        reply = {"actions": steady(0.5, 0.5 if number % 2 else -0.5), "model_version": "nav-1"}
        mine = [reply | {"request_id": inputs.get("request_id")} if echoes else reply]
        if number and running:
            mine[0], running[-1][0] = running[-1][0], mine[0]
        running.extend([mine] if number else [])
        await asyncio.sleep(0.1)
        running[:] = [other for other in running if other is not mine]
        return mine[0]

    server = site.server(Openpi(policy, stock=True).url, SMALL + NUMBERED, slots=2)
    first = site.robot()
    first.drives(0.2) if echoes else time.sleep(4)
    site.robot()
    time.sleep(10)
    with promise():
        assert not turns_on_anothers_plan(site)
    if not echoes:
        assert says(site, server, 'cannot_name = ["request"]')
        with promise():
            assert site.metres() == 0
        site.server(Kserve(slow(0.05, steady(0.5))).url)
        first.drives()


@pytest.mark.parametrize("in_each_reply", [False, True])
def test_no_balancer_hides_a_reload(site, in_each_reply):
    """Two replicas take connections by turns. One loads new weights in place during a call."""
    versions, turns, replicas, reload = ["old", "old"], itertools.cycle([0, 1]), {}, False

    class Balanced(Openpi):
        async def talk(self, connection):
            replica = replicas[asyncio.current_task()] = next(turns)
            self.metadata = {"model_version": versions[replica]}
            await super().talk(connection)

    async def policy(inputs):
        replica = replicas[asyncio.current_task()]
        await asyncio.sleep(0.05)
        if reload and replica == 0:
            versions[0] = "new"
        version = versions[replica]
        reply = {"actions": steady(0.5, 0.5 if version == "new" else 0),
                 "request_id": inputs.get("request_id")}
        return reply | {"model_version": version} if in_each_reply else reply

    server = site.server(Balanced(policy, stock=True).url)
    robot = site.robot()
    robot.drives(0.2) if in_each_reply else time.sleep(4)
    reload = True
    time.sleep(4)
    if not in_each_reply:
        site.server(Kserve(slow(0.05, steady(0.5)), version="sound").url)
        robot.drives()
    assert robot.exit() == 0
    rows = robot.logged()
    assert not [row for row, after in zip(rows, rows[1:]) if row["frame"] == after["frame"]
                and "old" in row["model_version"] and float(after["w"]) > float(row["w"])]
    if not in_each_reply:
        assert says(site, server, 'cannot_name = ["version"]')
        assert {row["model_version"] for row in rows} == {"sound"}


def test_middle_rows_that_trade_places_after_a_reload_drive_nobody(site):
    """The version stays. Plans jump about, so no robot's last one says whose a plan is."""
    largest, flawed = [0], False

    def policy(inputs):
        states, swaps = inputs["observation/state"], flawed
        largest[0] = max(largest[0], len(states))
        time.sleep(0.06 + 0.003 * len(states))
        actions = [steady(0.2 + float(state[0]) * 997 % 0.6, 0.02 if state[5] % 2 else -0.02)
                   for state in states]
        if swaps and len(actions) > 3:
            actions[0], actions[1] = actions[1], actions[0]
        return {"actions": actions, "load_id": "second" if swaps else "first"}

    model = Kserve(policy)
    server = site.server(model.url, SMALL + NUMBERED + "max_batch = 6\n")
    for _ in range(10):
        site.robot()
    time.sleep(15)
    assert wait_for(lambda: largest[0] == 6, 15)
    flawed = True
    time.sleep(15)
    with promise():
        assert not turns_on_anothers_plan(site)
    assert site.metres() > 20
    assert says(site, server, "mixes up rows")


def test_a_sideways_speed_does_not_drive_as_a_turn(site):
    model = Kserve(slow(0.1, np.tile(np.float32([0.3, 0.2, 0]), (20, 1))))
    status, words = check(site, model.url)
    assert status == 2 and "model.output.columns" in words
    server, robot = site.server(model.url, slots=4), site.robot()
    assert says(site, server, "model.output.columns")
    site.server(model.url, SMALL + "output.columns = [0, 2]", slots=4)
    robot.drives(1)
    assert abs(np.degrees(robot.ticks()[-1][5])) < 1


def test_a_model_that_grows_a_column_turns_nobody(site):
    plans = [steady(0.5)]

    def policy(_):
        time.sleep(0.05)
        return {"actions": plans[-1]}

    server = site.server(Kserve(policy).url)
    robot = site.robot().drives()
    plans.append(np.tile(np.float32([0.5, 0.3, 0]), (20, 1)))
    assert says(site, server, 'out of service: "actions" FP32 [20, 3] has 3 columns')
    plans.pop()
    assert not any(tick[2] for tick in robot.drives().ticks())


def test_stock_openpi_drives_on_the_word_that_the_check_names_and_the_log_says_so(site):
    async def policy(_):
        await asyncio.sleep(0.05)
        return {"actions": steady(0.5)}

    model = Openpi(policy, metadata={}, stock=True)
    word = 'cannot_name = ["request", "version"]'
    status, words = check(site, model.url, SMALL + 'version = "pi0"')
    assert status == 2 and "leash.serve" in words and word in words
    keys = f'{SMALL}version = "pi0"\n{word}'
    assert check(site, model.url, keys)[0] == 0
    site.server(model.url, keys)
    robot = site.robot().drives()
    assert robot.exit() == 0
    assert "pi0 (configured; on the operator's word, with no request or version named)" in \
        site.leash("log", "show", robot.log).stdout


def test_a_model_with_no_load_batches_only_on_the_word(site):
    model = Kserve(lambda inputs: {"actions": [steady(0.2 + float(abs(state.sum())) * 997 % 0.6)
                                               for state in inputs["observation/state"]]})
    model.load = None
    status, words = check(site, model.url, SMALL + "max_batch = 4")
    assert status == 2 and 'cannot_name = ["load"]' in words
    keys = SMALL + 'max_batch = 4\ncannot_name = ["load"]'
    status, words = check(site, model.url, keys)
    assert status == 0 and "each row got its own answer, in calls of 2 to 4" in words
    site.server(model.url, keys)
    robot = site.robot().drives()
    assert robot.exit() == 0
    assert "with no load named" in site.leash("log", "show", robot.log).stdout


@pytest.mark.parametrize("keys", ["", 'version = "nav"'])
def test_a_reply_of_another_model_is_logged_under_that_models_name(site, keys):
    class Gateway(Handler):
        def reply(self, status, message):
            super().reply(status, message | {"model_name": "nav-next"})

    model = Kserve(slow(0.03, steady(0.5)))
    model.http.RequestHandlerClass = Gateway
    site.server(model.url, SMALL + keys)
    robot = site.robot().drives()
    assert robot.exit() == 0
    assert {row["model_version"] for row in robot.logged()} == {"nav-next/1"}


def test_an_ensembles_own_version_names_no_weights(site):
    class Ensemble(Handler):
        def do_GET(self):
            self.reply(200, {"name": "nav", "platform": "ensemble"})

    outputs = {"actions": steady(0.5)}
    model = Kserve(lambda _: outputs)
    model.http.RequestHandlerClass = Ensemble
    status, words = check(site, model.url)
    assert status == 2 and "ensemble" in words
    assert says(site, site.server(model.url), "ensemble")
    status, words = check(site, model.url, SMALL + 'cannot_name = ["version"]')
    assert status == 0 and "its replies name no version" in words
    outputs["model_version"] = "net-2"
    status, words = check(site, model.url)
    assert status == 0 and '"net-2", reported' in words


@pytest.mark.parametrize("trouble", [502, 503])
def test_no_version_is_believed_while_the_metadata_cannot_be_had(site, trouble):
    class Gateway(Handler):
        def do_GET(self):
            self.reply(200 if self.path.endswith("/ready") else metadata, {"error": "upstream"})

    model = Kserve(lambda _: {"actions": steady(0.5)})
    model.http.RequestHandlerClass = Gateway
    metadata = trouble
    assert says(site, site.server(model.url), "whether it is an ensemble")
    metadata = 404
    site.robot().drives()


def test_a_refusal_of_the_metadata_is_not_remembered(site):
    class Reloading(Handler):
        def do_GET(self):
            status = 200 if self.path.endswith("/ready") else next(statuses, 200)
            self.reply(status, {"platform": "ensemble"} if status == 200 else {})

    statuses = iter([400])
    model = Kserve(lambda _: {"actions": steady(0.5)})
    model.http.RequestHandlerClass = Reloading
    server = site.server(model.url)
    site.robot()
    assert says(site, server, "is an ensemble")


def test_a_gateway_with_no_metadata_is_seldom_asked_for_it(site):
    class Bare(Handler):
        def do_GET(self):
            asked.append(self.path)
            self.reply(200 if self.path.endswith("/ready") else 404, {})

    asked, calls = [], []
    model = Kserve(lambda _: calls.append(1) or {"actions": steady(0.5)})
    model.http.RequestHandlerClass = Bare
    site.server(model.url, slots=1)
    site.robot().drives()
    assert wait_for(lambda: len(calls) > 24, 30)
    assert sum(not path.endswith("/ready") for path in asked) < len(calls) / 2


def test_a_model_that_ceases_to_name_its_version_drives_no_further(site):
    model = Kserve(slow(0.05, steady(0.5)), version="nav-7")
    site.server(model.url, SMALL + 'version = "mine"')
    robot = site.robot().drives()
    model.version, ceased = None, now()
    time.sleep(3)
    needs_calm(ceased, ceased + 1)
    assert robot.metres(ceased + 1) == 0
    model.version = "nav-7"
    assert robot.drives().exit() == 0
    shown = site.leash("log", "show", robot.log).stdout
    assert "nav-7 (reported; its reply named its request and version)" in shown
    assert "mine" not in shown
