"""Orders that miss a site of their region, and what brings them there."""
import shutil
import time
import tomllib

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


@pytest.mark.parametrize("restored", ["leeds.toml", "leeds.toml.issued"])
def test_a_master_or_note_that_is_restored_does_not_hide_that_a_site_had_left(office, restored):
    file = office.hub.folder / "region" / restored
    inside, outside = office.hub.folder / "region/york.toml", office.hub.folder / "york.toml"
    backup = file.read_bytes()
    inside.rename(outside)
    office.issue("desk")
    file.write_bytes(backup)
    outside.rename(inside)
    assert "york joins the region" in office.issue("desk")


def test_a_master_that_is_newer_than_its_note_keeps_a_site_that_has_joined(office):
    note = office.hub.folder / "region/leeds.toml.issued"
    backup = note.read_bytes()
    office.plan("hull")
    note.write_bytes(backup)
    office.keys("issue", "region/leeds.toml", "spare", "--role", "robot")
    office.install("leeds")
    missed = office.run("hold", "--all", "--why", "recall")
    assert missed.returncode == 5 and "hull" in missed.stderr


def test_a_returning_site_joins_although_its_keyring_could_not_be_written_at_first(office):
    inside = office.hub.folder / "region/york.toml"
    outside = inside.rename(office.hub.folder / ("y" * 245))  # Its draft's name is too long.
    office.issue("desk")
    inside.symlink_to(outside)
    assert "cannot write it" in office.hub.leash("keys", "issue", "region", "desk").stderr
    outside.replace(inside)
    assert "york joins the region" in office.issue("desk")


def test_a_renamed_site_joins_only_if_it_was_away(office):
    inside, outside = office.hub.folder / "region/york.toml", office.hub.folder / "york.toml"
    assert "joins" not in office.keys("site", inside, "--name", "ebor")
    inside.rename(outside)
    office.issue("desk")
    outside.rename(inside)
    assert "jorvik joins the region" in office.keys("site", inside, "--name", "jorvik")


def test_a_namesake_that_is_renamed_joins(office, make_site):
    newcomer = office.hub.folder / "region/north.toml"
    shutil.copy(Office(make_site, york=1).hub.folder / "region/york.toml", newcomer)
    assert "north joins the region" in office.keys("site", newcomer, "--name", "north")


def test_a_newcomer_that_takes_a_removed_sites_name_holds_its_robots(office, make_site):
    office.give("hold", "--all")
    kill(*office["york"].relays)
    elsewhere = Office(make_site, york=1)
    office.sites["york"] = elsewhere["york"]
    robot = office["york"].robot().drives()
    shutil.copy(elsewhere.hub.folder / "region/york.toml", office.hub.folder / "region")
    office.issue("desk")
    office.install("york"), office.install("leeds")
    assert wait_for(lambda: robot.do("robot.state().name") == "HELD", 20)
    for order in office.in_force():
        office("lift", order)
    robot.drives()


def test_an_old_key_does_not_take_a_removed_site_for_its_namesake(office):
    shutil.copy(office.hub.folder / "desk.key", office.hub.folder / "old.key")
    office.plan("york")
    office.issue("desk")
    office.install("leeds")
    office.start("york")
    missed = office("hold", "--all", "--why", "spill", key="old", exit=5)
    assert "NOT reach york" in missed["problems"][0]
    office.give("hold", "--all")


def test_a_site_that_never_left_does_not_join_under_a_new_name_or_secret(office):
    york = office.hub.folder / "region/york.toml"
    backup = york.read_bytes()
    said = office.keys("site", york, "--name", "ebor")
    york.write_bytes(backup)
    for name in "ebor", "leeds", "york":
        said += office.keys("site", york, "--name", name)
    for _ in range(4):
        office.keys("rotate", york)
        said += office.issue("desk")
        office.keys("retire", york, "--force")
        said += office.issue("desk")
    assert "joins" not in said
    office.install("york")
    office.give("hold", "--all")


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


@pytest.mark.parametrize("was_lost", [False, True])
def test_the_watcher_carries_a_hold_whose_givers_key_has_been_renewed(office, was_lost):
    hold = office.give_but_not_to("york", "hold", "--all")
    if was_lost:
        office.keys("revoke", "region", "desk")
    office.issue("desk")
    if not was_lost:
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
    shutil.copy(ROOT / "tests/release-b9fe3438/sites/region/relay-a.orders",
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


@pytest.mark.parametrize("was_a_region", [False, True])
def test_a_site_that_returns_refuses_keys_that_all_others_revoked_meanwhile(office, was_a_region):
    office.plan("hull")
    office.issue("desk", "night", "local")
    inside, outside = office.hub.folder / "region/york.toml", office.hub.folder / "away/york.toml"
    outside.parent.mkdir()
    inside.rename(outside)
    office.keys("revoke", "region", "night")
    office.keys("revoke", "region/leeds.toml", "local")
    office.issue("watcher")
    office.keys("revoke", outside, "desk")
    if was_a_region:
        office.keys("issue", outside.parent, "own", "--role", "pool")
    outside.rename(inside)
    said = office.issue("watcher")
    for name, keys in {"york": "desk night", "leeds": "local night", "hull": "night"}.items():
        rows = map(str.split, office.keys("list", f"region/{name}.toml").splitlines())
        assert [row[0] for row in rows if row[4:5] == ["revoked;"]] == keys.split()
    office.install("york"), office.install("leeds")
    assert not office("hold", "--all", "--why", "x", "--timeout", 1, key="night", exit=5)["id"]
    assert "york now refuses" in said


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


def away(office, name):
    """Takes a site's keyring out of the region. Returns where it is, and what brings it back."""
    inside = office.hub.folder / f"region/{name}.toml"
    outside = office.hub.folder / f"away/{name}.toml"
    outside.parent.mkdir()
    inside.rename(outside)

    def back():
        outside.rename(inside)
        return office.keys("site", inside)
    return outside, back


def entry(office, site, node):
    nodes = tomllib.loads((office.hub.folder / f"region/{site}.toml").read_text())["nodes"]
    return next(one for one in nodes if one["name"] == node)


def test_a_site_that_returns_takes_a_renewal_as_such_though_a_newer_site_knows_of_none(office):
    _, back = away(office, "york")
    office.issue("desk")
    office.keys("revoke", "region", "desk", "--keep-newest")
    renewed = entry(office, "leeds", "desk")
    office.plan("hull")
    office.issue("desk")
    back()
    taken = entry(office, "york", "desk")
    assert taken["revoked"] == renewed["revoked"] < taken["generation"]


def test_a_site_that_returns_to_a_region_with_no_operator_takes_a_pools_revocation(make_site):
    office = Office(make_site)
    office.plan("leeds"), office.plan("york")
    office.keys("issue", "region", "zone", "--role", "pool")
    _, back = away(office, "york")
    office.keys("revoke", "region", "zone")
    office.keys("issue", "region", "zone-2", "--role", "pool")
    assert "york now refuses the keys of zone" in back()
    assert entry(office, "york", "zone")["revoked"] == entry(office, "leeds", "zone")["revoked"]


def test_the_only_site_that_stayed_takes_no_revocation_from_one_that_returns(office):
    york, back = away(office, "york")
    office.issue("watcher")
    office.keys("revoke", york, "desk")
    office.keys("issue", york.parent, "own", "--role", "operator")
    assert "leeds now refuses" not in back()


def test_a_site_that_was_split_from_another_joins(office):
    draft = office.hub.folder / "draft/hull.toml"
    draft.parent.mkdir()
    shutil.copy(office.hub.folder / "region/york.toml", draft)
    office.keys("rotate", draft)
    office.keys("retire", draft, "--force")
    office.keys("site", draft, "--name", "hull")
    shutil.copy(draft, office.hub.folder / "region")
    assert "hull joins" in office.issue("desk")
    assert "joins" not in office.issue("desk")


def test_a_key_that_was_narrowed_while_a_site_was_away_stays_revoked_there(office):
    _, back = away(office, "york")
    office.issue("desk", "--site", "leeds")
    office.keys("revoke", "region", "desk", "--keep-newest")
    back()
    taken = entry(office, "york", "desk")
    assert taken["revoked"] >= taken["generation"]


def test_sites_that_left_in_turn_return_to_a_keys_revocation_and_its_new_weight(office):
    office.plan("hull")
    office.keys("issue", "region", "zone", "--role", "pool")
    inside = [office.hub.folder / f"region/{name}.toml" for name in ("hull", "york")]
    for file in inside:
        file.rename(office.hub.folder / file.name)
        office.issue("desk")
    office.keys("issue", "region", "zone", "--weight", 3)
    office.keys("revoke", "region", "zone", "--keep-newest")
    for file in inside:
        (office.hub.folder / file.name).rename(file)
    assert "weight 3" in office.keys("issue", "region", "zone")
    assert entry(office, "hull", "zone")["revoked"] == entry(office, "leeds", "zone")["revoked"] > 0


def test_a_model_is_rolled_back_while_a_site_is_out_of_reach(office):
    robot = office["leeds"].robot().drives()
    office.give("model", "bad", "--all", "--force", "--wait")
    office.cut("york")
    back = office("model", "nav/1", "--all", "--why", "back", "--timeout", 3, exit=5)
    assert back["saved_by"] == ["leeds/relay-0"]
    assert "at york, it is NOT known to have arrived" in back["problems"][-1]
    robot.drives()
    office.cut("york", False)
    office("repeat", back["id"])
    office["york"].robot().drives()


def test_a_repeated_model_names_a_site_that_has_no_server_of_it(office):
    serve(office["leeds"], "2")
    assert wait_for(lambda: "nav/2" in office["leeds"].status().stdout, 20)
    office.cut("york")
    order = office.give("model", "nav/2", "--all", "--timeout", 3, exit=5)
    office.cut("york", False)
    [problem] = office("repeat", order, exit=4)["problems"]
    assert 'at york, no server has the version "nav/2"' in problem


def test_a_new_site_gets_an_order_under_its_givers_name_and_its_own_hold_has_no_date(make_site):
    office = Office(make_site, leeds=1)
    limit = office.give("limit", 0.3, "--all")
    office.plan("york")
    office.issue("desk", "watcher")
    office.start("york")
    assert [order["at"] is None for order in office("list")] == [True, False]
    assert "1970" not in office.run("list").stdout
    office.watch()
    robot = office["york"].robot().drives()
    assert f"{limit} by desk" in robot.do("robot.restraints()")[0]
    assert "By desk" in office["york"].status().stdout
    office.cut("leeds")
    [copy] = office("list", "--timeout", 2, exit=5)
    assert (copy["by"], copy["copied_by"]) == ("desk", "watcher")


def test_an_overridden_model_is_not_said_to_be_obeyed(office):
    office["leeds"].robot().drives()
    first = office.give("model", "bad", "--all", "--force")
    second = office.give("model", "nav/1", "--all")
    assert [order.get("overridden_by") for order in office("list")] == [[second], None]
    assert office("repeat", first, "--wait", exit=4)["not_obeying"] == [
        {"robot": "leeds/robot-1", "why": f"order {second} overrides it"}]
