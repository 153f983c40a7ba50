"""GR00T's policy server, on real ZeroMQ sockets."""
import time

import numpy as np
import pytest

from rig import Groot, now, wait_for

KEYS = {"video": ["ego_view"], "state": ["number"], "language": ["annotation.human.task"]}
MODEL = """image = { name = ["video", "ego_view"], width = 32, height = 24 }
state = { name = ["state", "number"], columns = [5] }
instruction.name = ["language", "annotation.human.task"]
output = { name = "navigate_command", kind = "velocities", columns = [0, 2], step_ms = 100 }
"""
STOCK = MODEL + 'cannot_name = ["version"]\nversion = "groot-7"\n'
NPY = 'tensors = "npy"\n'


def by_number(observation):
    """Robot n drives at n / 4 m/s. The array lies in Fortran's order."""
    time.sleep(0.03)
    plans = [np.tile(np.float32([number / 4, 9, 0.125]), (30, 1))
             for number in observation["state"]["number"][:, 0, 0]]
    return {"arm": np.zeros((len(plans), 30, 7), np.float32),
            "navigate_command": np.asfortranarray(plans)}, {}


def check(site, model, keys):
    done = site.leash("server", site.server_config("trial", model.url, keys), "--check")
    return done.returncode, done.stdout + done.stderr


@pytest.mark.parametrize("npy", [False, True])
def test_a_stock_server_drives_through_its_errors_and_a_restart(site, npy):
    model = Groot(by_number, KEYS, npy, token="sesame")
    site.write("token", "sesame\n")
    site.server(model.url, STOCK + 'api_key_file = "token"\n' + NPY * npy)
    robot = site.robot().drives()
    assert tuple(np.max(robot.ticks(), axis=0)[1:3]) == (0.25, 0.125)

    model.policy = lambda _: 1 / 0
    assert wait_for(lambda: "ZeroDivisionError" in site.said("server-1"), 30)
    model.close()
    assert wait_for(lambda: robot.metres(now() - 0.5) == 0, 30)
    Groot(by_number, KEYS, npy, token="sesame", port=model.port)
    robot.drives().exit()
    assert {row["model_version"] for row in robot.logged()} == {"groot-7"}


def test_each_row_of_a_batch_drives_its_own_robot_under_the_version_in_the_info(site):
    sizes = []

    def policy(observation):
        numbers = observation["state"]["number"]
        sizes.append((numbers >= 1).sum())
        time.sleep(0.07)
        return by_number(observation)[0], {"model_version": "groot-8", "load_id": "a"}

    site.server(Groot(policy, KEYS).url, MODEL + "max_batch = 4")
    robots = [site.robot() for _ in range(4)]
    for robot in robots:
        robot.drives(0.5)
    assert wait_for(lambda: max(sizes) > 1, 30)
    for robot in robots:
        assert wait_for(lambda: max(tick[1] for tick in robot.ticks()) == robot.number / 4, 30)
    robots[0].exit()
    assert {row["model_version"] for row in robots[0].logged()} == {"groot-8"}


def test_check_names_each_mend(site):
    new, old = Groot(by_number, KEYS), Groot(by_number, KEYS, npy=True)
    for model, keys, mend in [
            (new, "", 'the model takes ["video", "ego_view"], which the config does not give'),
            (new, MODEL, 'set model.cannot_name = ["version"]'),
            (old, STOCK, 'set model.tensors = "npy"'),
            (new, STOCK + NPY, 'set model.tensors = "binary"'),
            (Groot(by_number, KEYS, token="sesame"), STOCK, "wrong token")]:
        status, said = check(site, model, keys)
        assert status == 2 and mend in said, said
    assert check(site, new, STOCK)[0] == check(site, old, STOCK + NPY)[0] == 0


def test_check_names_each_input_that_lacks_the_models_past_moments(site):
    class WithHistory(Groot):
        def get_modality_config(self):
            modalities = super().get_modality_config()
            for kind in ("video", "state"):
                modalities[kind]["as_json"]["delta_indices"] = [-20, 0]
            return modalities

        def get_action(self, observation, options=None):
            raise ValueError("wrong shape")

    status, said = check(site, WithHistory(by_number, KEYS), STOCK)
    assert status == 2 and "set model.image.frames = 2" in said, said
    assert '["state", "number"] at 2 moments, but only the main camera' in said
    status, said = check(site, WithHistory(by_number, {**KEYS, "video": [*KEYS["video"], "aft"]}),
                         STOCK + '\n[[model.views]]\ncamera = "aft"\nname = ["video", "aft"]\n')
    assert status == 2 and ('["video", "aft"] at 2 moments, but only the main camera has a '
                            'history: have the policy repeat that input') in said, said
