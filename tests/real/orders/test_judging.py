"""A model is judged before it has the fleet: as a shadow, and then on a few robots."""
import json
import math
import time

import pytest

from rig import get, now, wait_for
from rig.models import NUMBERED, SMALL, Kserve, steady
from rig.orders import Desk
from rig.orders import serve as serve_steady

# Each task is to face a little further left, so the mirrored policy never finishes one.
SHIFT = """
def give(_=None):
    robot.queue_task(str(yaw + 0.6))
def started():
    robot.on_task_end(give)
    give()
"""


def policy(hand):
    def plan(inputs):
        time.sleep(0.03)
        try:
            goal = float(inputs["prompt"][0])
        except ValueError:  # A server's own trial.
            goal = 0
        left = math.remainder(goal - inputs["observation/state"].ravel()[2], math.tau)
        return {"actions": steady(0.5, hand * math.copysign(0.8, left)), "done": abs(left) < 0.3}
    return plan


def serve(site, version, hand=1, shadow=False):
    model = Kserve(policy(hand) if hand else lambda _: {"actions": steady(30)}, version)
    return site.server(model.url, SMALL + NUMBERED, slots=2, top=f"shadow = {json.dumps(shadow)}")


def rows(site, table):
    status = json.loads(site.status("--json").stdout or "{}")
    return {row.get("version", row.get("cause")): row for row in status.get(table, [])}


def test_a_mirrored_shadow_stands_out_and_drives_nobody(make_site):
    site = make_site(relays=2)
    live = serve(site, "1")
    serve(site, "twin", shadow=True)
    mirrored = serve(site, "mirror", hand=-1, shadow=True)
    serve(site, "wild", hand=None, shadow=True)
    robot = site.robot("", SHIFT).drives()

    def has_enough():
        shadows = rows(site, "shadows")
        return len(shadows) == 3 and shadows["twin"]["compared"] >= 10 <= (
            shadows["mirror"]["compared"]) and shadows
    shadows = wait_for(has_enough, 60)
    assert shadows["twin"]["turns_apart_rad_s"] == shadows["twin"]["opposed_share"] == 0
    assert shadows["mirror"]["turns_apart_rad_s"] == pytest.approx(1.6)
    assert shadows["mirror"]["speeds_apart_m_s"] == 0
    assert shadows["mirror"]["opposed_share"] == 1
    assert shadows["wild"]["unusable_share"] == 1
    assert shadows["wild"]["opposed_share"] is None
    assert f"{mirrored.name} runs mirror" in site.status().stdout
    assert any('shadow_opposed_turns_total{model_version="mirror",live_version="nav/1"}'
               in get(relay, "/metrics")[1] for relay in site.addresses)
    assert Desk(site).run("model", "twin", "--all", "--why", "x").returncode == 2

    mirrored.kill()
    assert wait_for(lambda: len(rows(site, "shadow_servers")) == 2, 30)
    assert set(rows(site, "models")) == {"nav/1"}

    live.kill()
    assert wait_for(lambda: robot.metres(now() - 3) == 0, 30)
    assert {answer[1] for answer in robot.events("answer")} == {"nav/1"}


def test_a_mirrored_canary_finishes_no_task_and_is_named(site):
    desk = Desk(site)
    serve(site, "1")
    serve(site, "mirror", hand=-1)
    began = now()
    robots = [site.robot("", SHIFT, top='model_version = "nav/1"') for _ in range(2)]
    for robot in robots:
        robot.drives()
    desk.give("model", "mirror", "--robots", "robot-2", "--force", "--wait")
    finding = wait_for(lambda: rows(site, "findings").get("version_lags"), 120)
    assert '"mirror"' in finding["words"]
    robots[1].do("robot.set_local_stop(True)")
    assert wait_for(lambda: rows(site, "versions").get("mirror", {}).get("local_stops"), 30)

    work = wait_for(lambda: rows(site, "versions"), 30)
    sound, mirrored = work["nav/1"], work["mirror"]
    assert (sound["local_stops"], mirrored["local_stops"]) == (0, 1)
    # It may have taken over a task that was all but done.
    assert mirrored["tasks_done"] <= 1 < 10 <= sound["tasks_done"]
    # Each robot's first task is timed whole, though it began before the relay counted any time.
    most_s = 2 * (now() - began) - mirrored["robot_s"]
    assert 0 < sound["mean_task_s"] * sound["tasks_done"] <= most_s
    assert 0 < sound["robot_s"] <= most_s
    assert 0 < mirrored["metres"] < robots[1].metres()


def test_tasks_that_a_model_ends_at_their_first_frame_are_counted(site):
    def plan(inputs):
        time.sleep(0.03)
        return {"actions": steady(0.5), "done": inputs["prompt"][0].startswith(b"bay")}

    site.server(Kserve(plan).url)
    robot = site.robot().drives()
    assert wait_for(lambda: rows(site, "versions"), 30)
    for task in range(3):
        robot.do(f"robot.set_task('bay {task}')")
        assert wait_for(lambda: len(robot.events("end")) == task + 2, 30)
    assert wait_for(lambda: rows(site, "versions").get("nav/1", {}).get("tasks_done") == 3, 20)


def test_a_canarys_figures_count_from_its_order(site):
    desk = Desk(site)
    for version in "1", "2":
        serve_steady(site, version)
    robots = [site.robot("", top='model_version = "nav/1"') for _ in range(2)]

    def finishes(robot, version, tasks):
        robot.do("robot.finish_task(task)")
        return wait_for(lambda: rows(site, "versions")[version]["tasks_done"] == tasks, 30)

    for robot in robots:
        robot.do("task = robot.set_task('go')")
        robot.drives(1)
    assert finishes(robots[0], "nav/1", 1)
    given = desk.give("model", "nav/2", "--robots", "robot-2", "--force", "--wait")
    assert wait_for(lambda: f"counts from order {given}" in site.status().stdout, 30)
    assert rows(site, "versions")["nav/1"]["tasks_done"] == 0
    assert wait_for(lambda: "nav/2" in rows(site, "versions"), 30)
    assert finishes(robots[1], "nav/2", 1)
    assert 'tasks_done_total{model_version="nav/1"} 1' in get(site.addresses[0], "/metrics")[1]
