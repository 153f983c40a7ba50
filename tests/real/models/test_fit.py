"""Plans that do not fit a robot as they come."""
import re
import time

import numpy as np
import pytest

from rig import NUMBERED, SMALL, SMALL_WAYPOINTS, Kserve, metrics, now, slow, steady, wait_for
from rig.verdicts import promise


def cruises(robot, speed):
    """The commands at that speed, once there are fifty."""
    def at_speed():
        return [tick for tick in robot.ticks() if abs(tick[1] - speed) < 1e-4]
    assert wait_for(lambda: len(at_speed()) > 50, 30), robot.said()
    return at_speed()


def test_one_unclipped_model_drives_robots_with_different_limits_on_its_own_curve(site):
    site.server(Kserve(slow(0.05, steady(1.04, 0.26))).url, slots=4)
    for robot, limit in [(site.robot(), 1.0), (site.robot(limits="max_speed = 0.92"), 0.92)]:
        assert abs(np.median([w / v for _, v, w, *_ in cruises(robot, limit)]) - 0.25) < 1e-4
        with promise():
            assert max(tick[1] for tick in robot.ticks()) <= limit
        robot.exit()
        plans = [line for line in site.leash("log", "show", robot.log).stdout.splitlines()
                 if "is ready for" in line]
        paces = [float(re.search(r"slowed by the relay to ([\d.]+)%", line)[1]) for line in plans]
        assert paces and np.allclose(paces, 100 * limit / 1.04, atol=0.01)
    assert any(count > 0 for name, count in metrics(site.addresses[0]).items()
               if "plans_slowed" in name)


def test_status_names_the_step_that_is_beyond_the_tolerance_until_that_is_raised(site):
    plan = steady(0.5)
    plan[3, 0] = 1
    model = Kserve(slow(0.05, plan))
    site.server(model.url, slots=2)
    slower = site.robot(limits="max_speed = 0.5")
    site.robot().drives()
    assert wait_for(lambda: "step 3 has 1 m/s, and max_speed is 0.5" in site.status().stdout, 30)
    with promise():
        assert slower.metres() == 0
    site.server(model.url, SMALL + "output.tolerance = 1", slots=2)
    site.servers[0].terminate()
    slower.drives()


def test_steps_that_no_lease_can_reach_do_not_cost_the_plan(site):
    random = np.random.default_rng(1)

    def chunk():
        plan = steady(0.95, steps=50)
        plan[:, 0] += random.normal(0, 0.03, 50)
        plan[:20, 0] = np.minimum(plan[:20, 0], 1)
        return plan

    site.server(Kserve(slow(0.15, chunk)).url, slots=4)
    robot = site.robot().drives(1)
    start = now()
    assert wait_for(lambda: robot.metres(start) > 0.75 * 25, 25)


def test_a_path_that_is_over_before_its_answer_arrives_leads_to_its_end(site):
    def policy(inputs):
        time.sleep(0.35)
        left = max(0, 0.15 - inputs["observation/state"][0])
        return {"actions": [[min(0.05 * step, left), 0] for step in range(1, 21)]}

    site.server(Kserve(policy).url, SMALL_WAYPOINTS)
    robot = site.robot()
    assert wait_for(lambda: robot.metres() > 0.03, 10)
    site.server(Kserve(policy).url, SMALL_WAYPOINTS, slots=6)
    assert wait_for(lambda: robot.metres() > 0.125, 25)
    time.sleep(2)
    assert robot.metres() < 0.18


@pytest.mark.parametrize("takes_s", [0.08, 0.045])
def test_a_quick_models_short_path_leads_to_a_goal_behind_the_robot(site, takes_s):
    def policy(inputs):
        time.sleep(takes_s)
        x, y, yaw = inputs["observation/state"][:3]
        ahead = (goal - complex(x, y)) * np.exp(-1j * yaw)
        path = ahead / abs(ahead) * np.minimum(np.arange(1, 21) * 0.05, abs(ahead))
        return {"actions": np.stack([path.real, path.imag], 1)}

    goal = -0.1
    site.server(Kserve(policy).url, SMALL_WAYPOINTS, slots=5)
    robot = site.robot()
    assert wait_for(lambda: any(tick[2] for tick in robot.ticks()), 30)
    time.sleep(15)  # Given longer, a robot that only creeps round arrives too.
    assert abs(goal - complex(*robot.ticks()[-1][3:5])) <= 0.03


def radii(robot):
    return [abs(v / w) for _, v, w, *_ in robot.ticks() if w]


def test_no_start_or_stop_bends_the_path(site):
    site.server(Kserve(slow(0.15, steady(0.6, 0.6))).url, slots=4)
    robot = site.robot().drives()
    for _ in range(10):
        time.sleep(1.2)
        robot.do("robot.set_hold(True)")
        time.sleep(0.4)
        robot.do("robot.set_hold(False)")
    assert min(radii(robot)) >= 0.8


def straight_to(*goals):
    """A waypoint model that draws a line to each robot's goal."""
    def policy(inputs):
        time.sleep(0.15)
        x, y, yaw, *_, number = inputs["observation/state"]
        ahead = (goals[int(number) - 1] - complex(x, y)) * np.exp(-1j * yaw)
        path = ahead / abs(ahead) * np.minimum(np.arange(1, 9) * 0.125, abs(ahead))
        return {"actions": np.stack([path.real, path.imag], 1)}
    return Kserve(policy).url, SMALL_WAYPOINTS.replace("100", "250") + NUMBERED


def test_a_steered_base_drives_round_to_waypoints_that_lead_behind_it(site):
    goal = 4 * np.exp(1j * np.radians(120))
    site.server(*straight_to(goal), 4)
    robot = site.robot(limits="min_turn_radius_m = 0.8")
    assert wait_for(lambda: any(abs(goal - complex(*tick[3:5])) < 0.4
                                for tick in robot.ticks(now() - 1)), 25)
    assert min(radii(robot)) >= 0.799


def test_a_steered_base_stops_beside_a_goal_that_it_cannot_reach_and_status_says_why(site):
    site.server(*straight_to(0.3 + 0.4j, -0.05), 6)
    beside, past = (site.robot(limits="min_turn_radius_m = 0.8") for _ in range(2))
    assert wait_for(lambda: beside.metres() > 0.2, 30)
    assert wait_for(lambda: "cannot reach that" in site.status().stdout, 30)
    assert wait_for(lambda: len(past.events("answer")) > 10, 30)
    assert beside.metres() < 1 and past.metres() == 0


def round_a_tight_circle(site, version="nav-7"):
    """Serves noisy waypoints on a circle of 1.5 m. Returns the places that the model has seen."""
    random, places = np.random.default_rng(1), []

    def policy(inputs):
        time.sleep(0.1)
        x, y, yaw = inputs["observation/state"][:3]
        places.append(complex(x, y))
        out, times = complex(x, y) - 1.5j, np.arange(1, 9) / 10
        radius = 1.5 + (abs(out) - 1.5) * (1 - times)
        path = (out / abs(out) * radius * np.exp(0.4j * times / 1.5) - out) * np.exp(-1j * yaw)
        return {"actions": np.stack([path.real, path.imag], 1) + random.normal(0, 0.005, (8, 2))}

    site.server(Kserve(policy, version).url, SMALL_WAYPOINTS, slots=4)
    return places


def off_the_circle(robot):
    return max(abs(complex(*tick[3:5]) - 1.5j) for tick in robot.ticks()) - 1.5


def test_a_steered_base_stops_on_a_tight_curve_that_noise_hides_and_status_says_why(site):
    round_a_tight_circle(site)
    robot = site.robot(limits="min_turn_radius_m = 3").drives(0.2)
    assert wait_for(lambda: "turns away faster" in site.status().stdout, 30)
    assert off_the_circle(robot) < 0.35


def test_nor_does_its_fallback_lead_it_further_off_that_curve(site):
    round_a_tight_circle(site, "nav-8")
    seen = round_a_tight_circle(site)
    assert wait_for(lambda: "nav-8" in site.status().stdout, 30)
    pins = 'model_version = "nav-8"\nfallback_version = "nav-7"'
    robot = site.robot(limits="min_turn_radius_m = 3", top=pins).drives(0.2)
    assert wait_for(lambda: len(seen) > 4 and seen[-1] == seen[-4] != 0, 60)
    assert off_the_circle(robot) < 0.35
