"""Pools whose servers differ, and what status says of a pool."""
import json
import time

from rig import SMALL, Kserve, metrics, now, slow, steady, wait_for


def test_a_robot_finds_the_one_server_of_its_version_whose_inputs_it_has(site):
    url = Kserve(slow(0.1, steady(0.5))).url
    for _ in range(2):
        site.server(url, SMALL + "state.columns = [0, 9]\n", slots=2)
        site.server(url, SMALL + 'views = [{ camera = "rear", name = "rear" }]\n', slots=2)
    robot = site.robot()
    assert wait_for(lambda: "the robot sent" in site.status().stdout, 30)
    site.server(url, SMALL, slots=2)
    robot.drives()
    start = now()
    assert wait_for(lambda: robot.metres(start) > 0.75 * 0.5 * 20, 20)


def test_status_says_that_calls_which_are_given_up_show_no_whole_time(site):
    takes_s = 0.1

    def policy(inputs):
        budget_s = float(inputs["budget"][0]) / 1000
        time.sleep(min(takes_s, budget_s))
        return {"actions": steady(0.5)}

    def model():
        return json.loads(site.status("--json").stdout)["models"][0]

    site.server(Kserve(policy).url, SMALL + 'budget.name = "budget"\n', slots=2)
    site.robot().drives()
    assert not model()["cut_short"]
    takes_s = 2
    assert wait_for(lambda: model()["cut_short"] and "slower still" in site.status().stdout, 30)


def test_own_servers_that_take_no_goals_stand_in_for_no_replica(site):
    def wanted():
        return sum(value for name, value in metrics(page).items() if "elastic_slots_wanted" in name)

    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=8)
    robot, page = site.robot().drives(), site.watch()
    assert wait_for(lambda: wanted() == 0, 20)
    robot.do("robot.set_task('go there', goal_image=jpeg)")
    assert wait_for(lambda: wanted() >= 1, 20)


def test_nor_does_an_own_server_that_fails_every_robot(site):
    def policy(inputs):
        time.sleep(0.1)
        return (500, "no") if broken and inputs["prompt"][0] == b"go" else {"actions": steady(0.5)}

    def wanted():
        return sum(value for name, value in metrics(page).items() if "elastic_slots_wanted" in name)

    broken = False
    site.server(Kserve(policy).url, slots=8)
    site.robot("go").drives()
    page = site.watch()
    assert wait_for(lambda: wanted() == 0, 20)
    broken = True
    assert wait_for(lambda: wanted() >= 1, 20)
