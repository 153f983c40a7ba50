"""The vendor sees every customer from one address, and a customer sees itself alone."""
import json
import shutil

import pytest

from rig import Kserve, slow, steady, wait_for
from rig.estate import Estate


def test_status_of_an_estate(make_site):
    site = make_site(relays=0)
    estate = Estate(site, hubs=4, zones=2)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray", "cart")
    estate.customer("c2", "tray")
    robots = [estate.robot("c1/tray", hubs=[0, 2]), estate.robot("c1/cart", hubs=[1, 3]),
              estate.robot("c2/tray", hubs=[1, 3])]
    for robot in robots:
        robot.drives()

    def ask(*words):
        return site.leash("status", estate.addresses[0], *words)

    def status(*words):
        return json.loads(ask("--json", "--all", *words).stdout)

    assert wait_for(lambda: status()["verdict"]["level"] == "well", 60), ask().stdout
    whole = status()
    assert len(whole["relays"]) == 4 and whole["customers"]["count"] == 2

    hold = site.leash("order", "hold", "--all", "--why", "spill at c2", "--wait",
                      "--relay", estate.addresses[0], "--key", "c2/operator.key")
    assert hold.returncode == 0, hold.stderr
    own = ask("--json", "--all", "--key", "c1/operator.key")
    assert [robot["name"] for robot in json.loads(own.stdout)["all_robots"]] == \
           ["c1/cart", "c1/tray"]
    assert "c2/" not in own.stdout and "spill" not in own.stdout and "gpu" not in own.stdout
    assert wait_for(lambda: "1 of 1 robots obey" in ask("--key", "c2/operator.key").stdout, 30)

    robots[1].process.kill()
    assert wait_for(lambda: "c1: 1 of 2 robots out of work. c1/cart" in ask().stdout, 30)
    assert wait_for(lambda: ask("--key", "c1/operator.key").returncode == 5, 30)
    assert wait_for(lambda: ask("--key", "c2/operator.key").returncode == 0, 30)

    estate.keys("issue", "vendor", "--role", "operator")
    refused = ask("--key", "vendor.key")
    assert refused.returncode == 2 and "no customer's key" in refused.stderr
    estate.keys("revoke", "c2/")
    revoked = ask("--key", "c2/operator.key")
    assert revoked.returncode == 2 and not revoked.stdout


def test_an_order_from_a_zones_own_key_is_missed_in_no_other_zone(make_site):
    site = make_site(relays=0)
    estate = Estate(site, hubs=4, zones=2)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    assert site.leash("keys", "issue", "zone-0.toml", "ana", "--role", "operator").returncode == 0
    for hub in 0, 2:
        shutil.copy(site.folder / "zone-0.toml", site.folder / f"hub-{hub}/zone.toml")
    estate.customer("c1", "tray")
    robot = estate.robot("c1/tray", hubs=[1, 3]).drives()
    hold = site.leash("order", "hold", "--all", "--why", "drill", "--key", "ana.key",
                      "--relay", estate.addresses[0])
    assert hold.returncode == 0, hold.stderr
    robot.drives(6, 60)  # Status excuses a hub in its first seconds.

    def said():
        return site.leash("status", estate.addresses[0]).stdout

    assert wait_for(lambda: said().startswith("WELL"), 30), said()
    assert "drill. It binds none of the robots" in said()


@pytest.mark.parametrize("wiped", [False, True])
def test_a_dead_robot_is_still_missed_after_its_hubs_restart_or_one_is_wiped(make_site, wiped):
    site = make_site(relays=0)
    estate = Estate(site)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray", "cart")
    tray = estate.robot("c1/tray").drives()
    estate.robot("c1/cart").drives(3, 60).kill()

    def said(*key):
        return site.leash("status", estate.addresses[1], *key).stdout

    assert wait_for(lambda: "c1/cart: unheard" in said(), 30), said()
    for hub in [int(estate.steered(0) == 0)] if wiped else [0, 1]:
        estate.kill(hub)
        for file in (site.folder / f"hub-{hub}").glob("*orders") if wiped else []:
            file.unlink()
        estate.start(hub)
    tray.drives(6, 60)  # Status excuses a hub in its first seconds.
    for key in [], ["--key", "c1/operator.key"]:
        assert wait_for(lambda: "c1/cart: unheard" in said(*key), 30), said(*key)
        assert "c1/tray: unheard" not in said(*key)


@pytest.mark.parametrize("dies", [False, True])
def test_a_hub_that_missed_a_robots_last_boot_does_not_decide_its_fate(make_site, dies):
    site = make_site(relays=0)
    estate = Estate(site, hubs=3, zones=1)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray", "cart")
    tray = estate.robot("c1/tray").drives()
    cart = estate.robot("c1/cart").drives(2, 60)
    hub = max(range(3), key=estate.steered)
    if dies:
        cart.exit()
        tray.drives(1.5, 60)  # The hub saves the sign-off meanwhile.
    estate.kill(hub)
    cart.exit()
    cart.start()
    cart.drives(1, 60)
    cart.kill() if dies else cart.exit()
    tray.drives(7, 60)  # The other hubs end its links meanwhile.
    estate.start(hub)
    tray.drives(4, 60)  # Status excuses a hub in its first seconds.

    def said():
        return site.leash("status", estate.addresses[0], "--key", "c1/operator.key").stdout

    assert wait_for(lambda: ("c1/cart: unheard" if dies else "1 signed_off") in said(), 30), said()


def test_a_customer_is_not_warned_of_the_order_that_it_has_just_lifted(make_site):
    site = make_site(relays=0)
    estate = Estate(site)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray")
    tray = estate.robot("c1/tray").drives()
    key = ["--key", "c1/operator.key"]

    def order(*words):
        done = site.leash("order", *words, "--why", "drill", "--json", "--relay",
                          ",".join(estate.addresses), *key)
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)["id"]

    def said():
        return site.leash("status", estate.addresses[0], *key).stdout

    for _ in range(3):
        hold = order("hold", "--all", "--wait")
        assert wait_for(lambda: "1 of 1 robots obey" in said(), 30), said()
        order("lift", hold)
        assert "no relay here has" not in said()
        tray.drives()
