"""The inputs that tell a model what its robot is running."""
import sys
import time

import numpy as np

from rig import SMALL, Kserve, Openpi, free_port, now, steady, wait_for

RUNNING = SMALL + """committed = { name = "committed", steps = 30, count_name = "count" }
delay.name = "delay_ms"
limits.name = "limits"
"""
APART = 4


def left_or_right(inputs):
    """Samples a side on which to pass the next post, guided by the committed steps."""
    time.sleep(0.35)
    x, y, heading = map(float, inputs["observation/state"][:3])
    post = ((x - 0.3) // APART + 1) * APART

    def path(side):
        place, yaw, plan = complex(x, y), heading, []
        for _ in range(30):
            lane = side * 0.6 if -0.3 < post - place.real < 1.6 else 0
            turn = float(np.clip(2 * (np.arctan2(lane - place.imag, 0.9) - yaw), -1.2, 1.2))
            plan.append((0.6, turn))
            yaw += turn * 0.1
            place += 0.06 * np.exp(1j * yaw)
        return np.float32(plan)

    left, right = path(1), path(-1)
    for_left = (y + np.tan(heading)) / 0.3
    if "committed" in inputs:
        off_left, off_right = (np.square(plan - inputs["committed"])[:inputs["count"][0]].sum()
                               for plan in (left, right))
        for_left += 10 * (off_right - off_left)
    return {"actions": left if np.random.random() < 0.5 + 0.5 * np.tanh(for_left) else right}


def test_a_policy_that_samples_keeps_to_the_side_that_it_chose(site):
    site.server(Kserve(left_or_right).url, RUNNING, slots=42)
    robots = [site.robot() for _ in range(7)]
    posts = APART * np.arange(1, 5)
    patience = now() + 120
    while robots:
        assert now() < patience, robots[0].said()
        time.sleep(1)
        robots = [robot for robot in robots
                  if not any(tick[3] > posts[-1] + 0.5 for tick in robot.ticks(now() - 1))]
    gaps = []
    for robot in site.robots:
        *_, x, y, _ = np.array(robot.ticks()).T
        gaps += [np.hypot(x - post, y).min() for post in posts]
    assert sum(gap < 0.3 for gap in gaps) <= 1, sorted(gaps)


def test_a_model_that_joins_a_driving_fleet_is_told_its_steps_delay_and_limits(site):
    told = []

    async def policy(inputs):
        if inputs["prompt"] in ("go", "anew"):
            told.append(inputs)
        return {"actions": steady(0.5, 0.1)}

    def is_told(condition):
        return wait_for(lambda: [inputs for inputs in told if condition(inputs)], 30)[0]

    stock = site.server(Kserve(lambda _: {"actions": steady(0.5, 0.1)}).url)
    robot = site.robot(limits="max_speed = 0.8\nmin_turn_radius_m = 1").drives()
    site.server(Openpi(policy).url, RUNNING)
    stock.terminate()
    inputs = is_told(lambda inputs: inputs["count"][0] > 0)
    count = inputs["count"][0]
    assert np.allclose(inputs["committed"][:count], [0.5, 0.1])
    assert not inputs["committed"][count:].any()
    assert 0 < inputs["delay_ms"][0] <= 1000
    assert np.allclose(inputs["limits"], [0.8, 1.5, 1.5, 3, 4, 6, 1])

    robot.do("robot.set_speed_limit(0.25)")
    inputs = is_told(lambda inputs: inputs["limits"][0] == 0.25 and inputs["count"][0] > 0)
    assert np.allclose(inputs["committed"][0], [0.25, 0.05])
    robot.do("robot.set_task('anew')")
    assert is_told(lambda inputs: inputs["prompt"] == "anew")["count"][0] == 0


def test_a_queued_task_continues_no_plan_of_the_last_one(site):
    turns = []

    def policy(inputs):
        time.sleep(0.15)  # So plans of the last task still arrive.
        right = inputs["prompt"][0] == b"right"
        turns.extend([inputs["committed"][0, 1]] * right)
        return {"actions": steady(0.5, -0.3 if right else 0.3)}

    site.server(Kserve(policy).url, RUNNING, slots=4)
    robot = site.robot("left").drives()
    robot.do("robot.queue_task('right'); robot.finish_task(robot.tasks()[0].id)")
    assert wait_for(lambda: turns and turns[-1] < 0, 30)
    assert max(turns) == 0


def test_they_reach_each_row_of_a_served_policy_also_as_bfloat16(site):
    port = free_port()
    site.spawn("policy", sys.executable, "-uc", f"""
import leash, numpy as np
def infer(inputs):
    if inputs["count"][0] and inputs["prompt"] == "go":
        print(inputs["committed"].shape, *inputs["committed"][0], inputs["limits"][0])
    return np.tile([inputs["limits"][0], 0.125], (20, 1))
leash.serve(infer, version="nav-1", port={port})""")
    site.server(f"ws://127.0.0.1:{port}", RUNNING + 'floats = "bfloat16"\nmax_batch = 4')
    for top in 0.5, 0.75:
        site.robot(limits=f"max_speed = {top}").drives()
    assert wait_for(lambda: set(site.said("policy").splitlines()[1:]) == {
        "(30, 2) 0.5 0.125 0.5", "(30, 2) 0.75 0.125 0.75"}, 30), site.said("policy")


def test_check_finds_a_model_that_gives_each_row_the_first_rows_committed_steps(site):
    def check(source):
        async def policy(inputs):
            plans = np.array([steady(*state[:2]) for state in inputs["observation/state"]])
            for row, plan in enumerate(plans):
                frozen = min(inputs["count"][row, 0], 4)
                plan[:frozen] = inputs["committed"][source(row), :frozen]
            return {"actions": plans}

        config = site.server_config("trial", Openpi(policy).url, RUNNING + "max_batch = 4")
        return site.leash("server", config, "--check")

    assert "each row got its own answer" in check(lambda row: row).stdout
    assert "mend the model" in check(lambda _: 0).stderr
