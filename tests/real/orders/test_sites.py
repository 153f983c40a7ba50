"""Orders that miss a site of their region, and what brings them there."""
import shutil
import time

import pytest

from rig import ROOT, wait_for
from rig.office import Office
from rig.orders import kill, serve, stand


@pytest.fixture
def office(make_site):
    return Office(make_site, leeds=1, york=2)


def test_a_repeat_asks_a_site_that_has_the_order_for_its_disks_and_robots(office):
    office["york"].robot().drives()
    hold = office.give("hold", "--all")
    assert office("repeat", hold, "--wait")["obeying"] == ["york/robot-1"]
    limit = office.give_but_not_to("york", "limit", 0.3, "--all")
    kill(office["york"].relays[1])
    for _ in range(2):
        assert not office("repeat", limit, "--timeout", 1, exit=5)["durable"]


def test_one_sites_key_does_not_answer_for_the_region(office):
    office.issue("local", "--site", "leeds")
    hold = office.give("hold", "--all")
    assert "this key is not" in office.run("repeat", hold, key="local").stderr
    assert "NOT reach york" in office("lift", hold, key="local", exit=5)["problems"][0]
    assert office.in_force() == {hold: ["york"]}


def test_a_lift_by_its_id_alone_leaves_one_whole_entry(office):
    hold = office.give("hold", "--all")
    office.give_but_not_to("york", "lift", hold)
    for line in office["york"].lines:  # So leeds answers first.
        line.passes = lambda *_: time.sleep(0.005) or True
    office("lift", hold)
    assert [(entry["id"], entry["by"]) for entry in office("list", "--history")] == [(hold, "desk")]


def test_a_model_needs_a_server_at_each_site(office):
    serve(office["leeds"], "2")
    assert wait_for(lambda: "nav/2" in office.run("model", "x", "--all", "--why", "x").stderr, 20)
    for fallback, lack in ("", 'york has the version "nav/2"'), ("nav-1", '"nav-1"'):
        done = office.run("model", "nav/2", "--fallback", fallback, "--all", "--why", "rollout")
        assert done.returncode == 2 and lack in done.stderr, done
    office.give("model", "nav/2", "--fallback", "nav/1", "--all")


def test_a_robot_that_brings_a_limits_lift_from_another_site_stands(office):
    robot = office["leeds"].robot().drives()
    limit = office.give("limit", 0.1, "--all", "--wait")
    office.give_but_not_to("york", "lift", limit)
    assert wait_for(lambda: not robot.do("robot.restraints()"), 10)
    robot.exit()
    shutil.move(robot.log, office["york"].folder)
    robot = office["york"].robot()
    assert wait_for(lambda: "0 of 1 robots obey" in office["york"].status().stdout, 20)
    assert stand(robot, seconds=0.5)
    office("lift", limit)
    robot.drives()


def test_a_list_of_robots_may_end_in_a_comma_but_not_be_one(office):
    assert "fits no robot" in office.run("hold", "--robots", ",", "--why", "a test").stderr
    assert office.give("hold", "--robots", "a,b,") in office.in_force()


def test_a_restored_master_makes_no_other_site_join_again(office):
    leeds = office.hub.folder / "region/leeds.toml"
    backup = leeds.read_bytes()
    office.plan("hull")
    office.issue("desk")
    leeds.write_bytes(backup)
    office.keys("issue", "region/leeds.toml", "spare", "--role", "robot")
    assert "joins" not in office.issue("desk")


def test_a_restored_master_still_knows_that_a_site_had_left(office):
    leeds = office.hub.folder / "region/leeds.toml"
    inside, outside = office.hub.folder / "region/york.toml", office.hub.folder / "york.toml"
    backup = leeds.read_bytes()
    inside.rename(outside)
    office.issue("desk")
    leeds.write_bytes(backup)
    outside.rename(inside)
    assert "york joins the region" in office.issue("desk")


def test_a_site_that_returns_holds_its_robots_and_a_new_one_confirms_orders(office):
    inside, outside = office.hub.folder / "region/york.toml", office.hub.folder / "york.toml"
    inside.rename(outside)
    office.issue("desk")
    outside.rename(inside)
    assert "york joins the region" in office.issue("desk")
    office.install("york")
    assert list(office.in_force().values()) == [["york"]]
    office.plan("hull", relays=2)
    office.start("hull")
    assert "joins" not in office.issue("desk")
    office.give("hold", "--all")


def test_the_watcher_takes_no_order_to_a_site_that_has_revoked_its_giver(office):
    office.issue("leaver")
    office.keys("revoke", "region/york.toml", "leaver")
    office.install("york")
    refused = office.give("hold", "--all", "--timeout", 1, key="leaver", exit=5)
    carried = office.give_but_not_to("york", "hold", "--all")
    office.watch()
    assert office.in_force() == {refused: ["leeds"], carried: ["leeds", "york"]}


def give_with_a_key_that_only_york_knows_as_replaced(office):
    office.issue("night")
    shutil.move(office.hub.folder / "night.key", office.hub.folder / "lost.key")
    office.keys("revoke", "region", "night")
    office.issue("night")
    office.install("york")
    return office.give("hold", "--all", "--timeout", 1, key="lost", exit=5)


def test_a_missed_hold_arrives_by_itself_unless_its_key_was_replaced(office):
    robot = office["york"].robot().drives()
    refused = give_with_a_key_that_only_york_knows_as_replaced(office)
    local = office.give("hold", "--site", "leeds")
    office.cut("york")
    carried = office.give("hold", "--all", "--timeout", 1, key="night", exit=5)
    office.cut("york", False)
    office.share_a_server()
    assert wait_for(lambda: robot.do("robot.state().name") == "HELD", 20)
    assert office.in_force() == {refused: ["leeds"], local: ["leeds"], carried: ["leeds", "york"]}
    office("lift", carried)
    robot.drives()


def test_a_shared_server_brings_no_lifted_order_to_a_site_whose_line_returns(office):
    office.share_a_server()
    office.cut("york")
    hold = office.give("hold", "--all", "--timeout", 1, exit=5)
    office("lift", hold, "--timeout", 1, exit=5)
    limit = office.give("limit", 0.3, "--all", "--timeout", 1, exit=5)
    office.cut("york", False)
    assert wait_for(lambda: office.in_force() == {limit: ["leeds", "york"]}, 20)


def test_a_shared_server_that_restarts_brings_no_order_from_its_file(office):
    robot = office["york"].robot().drives()
    office.cut("york")
    server = office.share_a_server()
    hold = office.give("hold", "--all", "--timeout", 1, exit=5)
    assert wait_for((office.hub.folder / "zone.key.orders").exists, 20)
    kill(server)
    office("lift", hold, "--timeout", 1, exit=5)
    limit = office.give("limit", 0.3, "--all", "--timeout", 1, exit=5)
    office.cut("leeds"), office.cut("york", False)
    office.share_a_server()
    assert wait_for(lambda: "zone:" in office["york"].status("--json", "--all").stdout, 20)
    robot.drives()
    office.cut("leeds", False)
    assert wait_for(lambda: office.in_force() == {limit: ["leeds", "york"]}, 20)


def test_the_watcher_carries_a_hold_whose_givers_key_has_been_renewed(office):
    hold = office.give_but_not_to("york", "hold", "--all")
    office.issue("desk")
    office.keys("revoke", "region", "desk", "--keep-newest")
    office.install("york")
    office.watch()
    assert office.in_force() == {hold: ["leeds", "york"]}


def test_an_order_is_not_listed_as_lifted_while_a_site_has_it(office):
    hold = office.give("hold", "--all")
    office.give_but_not_to("york", "lift", hold)
    [entry] = office("list", "--history")
    assert "lifted" not in entry and entry["lifted_in_part"]["by"] == "desk"


def test_the_watcher_takes_no_order_from_a_relay_that_has_not_checked_its_key(office):
    kill(*office["york"].relays)
    office["york"].start_relay(0)
    serve(office["york"])
    assert wait_for(lambda: "nav/1" in office["york"].status().stdout, 20)
    hold = office.give_but_not_to("leeds", "hold", "--all")
    office.watch()
    assert hold not in office["leeds"].status().stdout
    office["york"].start_relay(1)
    assert wait_for(lambda: office.in_force() == {hold: ["leeds", "york"]}, 20)


def test_the_watcher_frees_no_site_that_lacks_an_earlier_releases_order(make_site):
    office = Office(make_site, leeds=1)
    leeds = office["leeds"]
    kill(*leeds.relays)
    shutil.copy(ROOT / "tests/release-0.5.0/sites/region/relay-a.orders",
                leeds.folder / "relay-0.orders")
    with open(leeds.folder / "relay-0.toml", "a") as config:
        config.write('\nretired = ["relay-a"]')
    leeds.start_relay()
    office.plan("york")
    office.issue("desk", "watcher")
    office.start("york")
    office.watch()
    _, limit = office.in_force()
    office("repeat", limit)
    office["york"].robot().drives()


def test_a_silent_address_is_given_as_no_other_sites(office):
    office.cut("leeds"), office.cut("york")
    said = office.run("list", "--timeout", 10).stderr
    assert said.count(f"answers at 127.0.0.1:{office['leeds'].lines[0].port}") == 1, said


def test_two_sites_that_return_together_both_join(office):
    office.plan("hull")
    office.issue("desk")
    keyrings = [office.hub.folder / f"region/{name}.toml" for name in ("york", "hull")]
    away = [file.rename(office.hub.folder / file.name) for file in keyrings]
    office.issue("desk")
    for file, back in zip(away, keyrings):
        file.rename(back)
    said = office.issue("desk")
    assert "york joins" in said and "hull joins" in said and "leeds joins" not in said


def test_a_repeat_names_a_pattern_that_fits_no_robot(office):
    hold = office.give("hold", "--robots", "robto-1")
    assert "robto-1" in office("repeat", hold, "--wait", exit=4)["problems"][0]


def test_a_relay_that_waits_keeps_no_lift_from_another_site(office):
    hold = office.give("hold", "--all")
    office.give_but_not_to("leeds", "lift", hold)
    kill(*office["york"].relays)
    office["york"].start_relay(0)
    assert wait_for(lambda: "nav/1" in office["york"].status().stdout, 20)
    office["leeds"].lines[0].passes = lambda *_: time.sleep(0.005) or True
    office("lift", hold, "--timeout", 2, exit=5)
    assert wait_for(lambda: hold not in office["leeds"].status().stdout, 10)
