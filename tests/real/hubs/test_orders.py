"""On hubs, each customer commands its own robots, and the vendor commands all."""
import json
import signal
import time

import pytest

from rig import LEASH, Kserve, now, steady, wait_for
from rig.estate import Estate
from rig.verdicts import promise


def ahead(inputs):
    time.sleep(0.03)
    return {"actions": steady(0.3)}


def open_estate(make_site, hubs, zones):
    estate = Estate(make_site(relays=0), hubs, zones)
    estate.serve(Kserve(ahead).url)
    estate.customer("c1", "tray")
    estate.customer("c2", "hidden")
    estate.keys("issue", "vendor", "--role", "operator")
    return estate


@pytest.fixture
def estate(make_site):
    return open_estate(make_site, 2, 2)


def order(estate, who, *words, status=0):
    """`who` is a customer, or the name of a key."""
    key = f"{who}/operator.key" if (estate.folder / who).is_dir() else f"{who}.key"
    done = estate.site.leash("order", *words, "--json", "--key", key,
                             "--relay", ",".join(estate.addresses))
    assert done.returncode == status, done.stdout + done.stderr
    with promise():
        assert who != "c1" or "hidden" not in done.stdout + done.stderr
    return json.loads(done.stdout or "null")


def check_stands(robot):
    start = now()
    assert wait_for(lambda: len(robot.ticks(start)) > 50, 30)
    with promise():
        assert robot.metres(start) == 0


def test_a_customer_cannot_hold_free_list_or_see_anothers_robots(estate):
    tray, hidden = (estate.robot(name).drives() for name in ("c1/tray", "c2/hidden"))
    own = order(estate, "c1", "hold", "--all", "--why", "drill", "--wait")
    assert own["obeying"] == ["c1/tray"]
    check_stands(tray)
    hidden.drives()
    order(estate, "c1", "hold", "--site", "c2", "--why", "prank", status=2)
    order(estate, "c1", "hold", "--robots", "c2/*", "--why", "prank", status=2)
    assert hidden.do("robot.restraints()") == []

    theirs = order(estate, "c2", "hold", "--robots", "hid*", "--why", "hidden spill", "--wait")
    assert [one["id"] for one in order(estate, "c1", "list", "--history")] == [own["id"]]
    order(estate, "c1", "lift", theirs["id"], status=2)
    order(estate, "c1", "lift", theirs["id"], "--force")
    order(estate, "c1", "lift", own["id"])
    tray.drives()
    check_stands(hidden)
    order(estate, "c2", "lift", theirs["id"])
    hidden.drives()


def test_the_vendors_orders_bind_the_sites_that_they_name_and_no_customer_lifts_them(estate):
    tray, hidden = (estate.robot(name).drives() for name in ("c1/tray", "c2/hidden"))
    one = order(estate, "vendor", "hold", "--site", "c2", "--why", "hidden debt", "--wait")
    assert one["obeying"] == ["c2/hidden"]
    check_stands(hidden)
    assert order(estate, "c1", "list") == []
    tray.drives()
    recall = order(estate, "vendor", "hold", "--all", "--why", "recall", "--wait")
    assert recall["obeying"] == ["c1/tray", "c2/hidden"]
    order(estate, "c1", "lift", recall["id"], "--force", status=5)
    check_stands(tray)
    order(estate, "vendor", "lift", recall["id"])
    tray.drives()
    check_stands(hidden)


def test_the_vendor_is_told_of_a_site_that_has_no_robot(estate):
    tray = estate.robot("c1/tray").drives()
    for wait, status in ([], 0), (["--wait"], 4):
        slip = order(estate, "vendor", "hold", "--site", "C1", "--why", "spill", *wait,
                     status=status)
        assert '"C1/*" fits none of the robots' in slip["problems"][0]
    tray.drives()
    assert order(estate, "vendor", "hold", "--site", "c1", "--why", "spill")["problems"] == []


def test_a_customer_learns_of_no_version_that_it_has_not_named(make_site):
    estate = Estate(make_site(relays=0))
    estate.serve(Kserve(ahead, version="hidden-1").url)
    estate.customer("c1", "tray")
    estate.customer("c2", "hidden")
    estate.robot("c2/hidden").drives()
    order(estate, "c2", "model", "hidden-1", "--all", "--why", "its own", "--wait")
    order(estate, "c2", "model", "hidden-1", "--fallback", "x", "--all", "--why", "slip", status=2)
    order(estate, "c1", "model", "x", "--all", "--why", "slip", status=2)


def test_a_hold_outlasts_a_lost_zone_and_wiped_hubs_and_binds_a_robot_that_was_off(make_site):
    estate = open_estate(make_site, 6, 3)
    hidden = estate.robot("c2/hidden").drives()
    order(estate, "vendor", "limit", 1, "--all", "--why", "all six are up", "--wait")
    for hub in 0, 3:
        estate.kill(hub)
    hold = order(estate, "c1", "hold", "--all", "--why", "spill")
    assert sorted(hold["saved_by"]) == ["hub-1", "hub-2", "hub-4", "hub-5"]
    hidden.drives()
    for hub in 1, 2, 4, 5:
        estate.kill(hub)
    for hub in 1, 2, 4:
        (estate.folder / f"hub-{hub}/hub-{hub}.estate-orders").unlink()
    for hub in range(6):
        estate.start(hub)
    tray = estate.robot("c1/tray", hubs=[0])
    assert wait_for(lambda: "spill" in str(tray.do("robot.restraints()")), 30)
    hidden.drives()
    with promise():
        assert tray.metres() == 0
    order(estate, "c1", "lift", hold["id"])
    tray.drives()


def test_commands_that_wait_shut_out_no_hold(estate):
    estate.robot("c1/tray").drives().process.send_signal(signal.SIGSTOP)
    for _ in range(34):
        estate.site.spawn("waits", LEASH, "order", "limit", 0.5, "--all", "--why", "wet", "--wait",
                          "--timeout", 120, "--key", "c1/operator.key",
                          "--relay", estate.addresses[0])
    assert wait_for(lambda: len(order(estate, "c1", "list")) == 34, 60)
    order(estate, "c1", "hold", "--all", "--why", "spill")


def test_a_customer_records_only_its_own_robots(estate):
    robots = [estate.robot(name, "clips_mb = 64\n").drives() for name in ("c1/tray", "c2/hidden")]
    order(estate, "c1", "record", "5", "--site", "c2", "--why", "prank", status=2)
    order(estate, "c1", "record", "5", "--all", "--why", "training")
    assert wait_for(lambda: list(estate.folder.glob("c1/**/*.leashclip")), 30)
    robots[1].drives()
    with promise():
        assert not list(estate.folder.glob("c2/**/*.leashclip"))
