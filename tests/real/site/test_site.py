"""A site that is set up as the deploy guide says drives, and keeps driving."""
import asyncio
import time

from rig import Kserve, Openpi, isolate, nft, now, other_computer, slow, steady, wait_for


def test_a_robot_drives_and_logs_the_models_version(site):
    site.server(Kserve(slow(0.05, steady(0.5)), version="nav-7").url, slots=2)
    robot = site.robot().drives(1)
    assert robot.exit() == 0
    assert {row["model_version"] for row in robot.logged()} == {"nav-7"}


def test_a_robot_outlives_each_of_its_relays(make_site):
    async def policy(_):
        await asyncio.sleep(0.05)
        return {"actions": steady(0.5)}

    site = make_site(relays=2)
    site.server(Openpi(policy).url)
    robot = site.robot().drives()
    for i in 0, 1:
        site.relays[i].kill()
        site.relays[i].wait()
        robot.drives(0.5)
        site.start_relay(i)
    assert robot.exit() == 0
    assert {row["relay"] for row in robot.logged()} == {"relay-0", "relay-1"}


def test_a_robot_that_is_cut_off_stands(make_site):
    isolate()
    there = other_computer(make_site(relays=0))
    site = make_site(host="10.200.0.1")
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
    robot = site.robot(prefix=there).drives()
    nft('table inet cut { chain input { type filter hook input priority 0; iif wifi drop; }; }')
    cut = now()
    time.sleep(2)
    assert robot.ticks(cut + 0.8) and robot.metres(cut + 0.8) == 0
    nft("flush ruleset")
    assert wait_for(lambda: robot.metres(cut + 0.8) > 0.3, 30)
