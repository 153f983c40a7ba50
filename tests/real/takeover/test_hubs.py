"""A customer's robot, whose relays are the vendor's hubs."""
import json

import pytest

from rig import Kserve, now, slow, steady, wait_for
from rig.estate import Estate


@pytest.fixture
def estate(make_site):
    estate = Estate(make_site(relays=0))
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray")
    estate.customer("c2", "tug")
    estate.keys("issue", "vendor", "--role", "operator")
    return estate


def goes(robot, sign, act=lambda: None):
    since = now()
    return wait_for(lambda: act() or sign * sum(t[1] for t in robot.ticks(since)) * 0.02 > 0.2, 60)


def test_a_customer_and_the_vendor_take_a_robot_from_each_other(estate, leash):
    robot = estate.robot("c1/tray").drives()
    own, vendor = (leash.Desk(estate.folder / key, estate.addresses)
                   for key in ("c1/operator.key", "vendor.key"))
    for desk, other, name in (own, None, ""), (vendor, own, "vendor"), (own, vendor, "c1/operator"):
        desk.watch("c1/tray", timeout=30)
        desk.take(why="a test", from_others=True, timeout=30)
        assert desk.state()["confirmed"]
        assert goes(robot, -1, lambda: desk.drive(desk.picture(timeout=30), -0.3, 0) and None)
        if other:
            assert wait_for(lambda: other.picture(timeout=30)
                            and other.state()["phase"] == "looking", 30)
            assert other.state()["others"] == [name]
            assert not other.drive(other.picture(timeout=30), 0.3, 0)
    own.hand_back(timeout=30)
    assert goes(robot, 1)


def test_another_customer_neither_sees_a_robot_nor_lifts_its_takeover(estate, leash):
    robot = estate.robot("c1/tray").drives()
    robot.do("robot.ask_for_help('door shut')")
    own, other, vendor = (leash.Desk(estate.folder / key, estate.addresses)
                          for key in ("c1/operator.key", "c2/operator.key", "vendor.key"))
    for desk in own, vendor:
        assert wait_for(lambda: [one["robot"] for one in desk.queue(timeout=30)] == ["c1/tray"], 30)
    assert other.queue(timeout=30) == []
    with pytest.raises(ValueError, match="no relay hears a robot named c1/tray"):
        other.watch("c1/tray", timeout=30)

    vendor.watch("c1/tray", timeout=30)
    vendor.take(why="a test", timeout=30)
    hubs = "--relay", ",".join(estate.addresses)
    listed = estate.site.leash("order", "list", "--json", "--key", "vendor.key", *hubs)
    order = json.loads(listed.stdout)[0]["id"]
    lift = estate.site.leash("order", "lift", order, "--key", "c2/operator.key", *hubs)
    assert lift.returncode != 0, lift.stdout
    assert goes(robot, -1, lambda: vendor.drive(vendor.picture(timeout=30), -0.3, 0) and None)
