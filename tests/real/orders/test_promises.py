"""Orders under kills, lost and restored disks, and partitions. See "Promises" in docs/orders.md."""
import shutil
import signal

import pytest

from rig import LEASH, now, wait_for
from rig.orders import Desk, kill, serve, stand
from rig.verdicts import promise


def file_of(site, relay):
    return site.folder / f"relay-{relay}.orders"


def restart_server(site, wiped=False):
    kill(site.servers[0])
    if wiped:
        (site.folder / "server-1.key.orders").unlink(missing_ok=True)
    site.servers[0] = site.spawn("server-1", LEASH, "server", "server-1.toml")


def restart_wiped(robot):
    robot.kill()
    shutil.rmtree(robot.log)
    robot.start()


def assert_stood(robot, held, seconds=0):
    """A stall can make the brake's last ticks seem late, but none after them."""
    stand(robot, seconds=seconds)
    with promise():
        assert robot.metres(held + 1) == 0
    assert robot.metres(held) == 0


def test_an_order_outlasts_a_restart_of_all_with_one_relays_disk_left(make_site):
    site = make_site(relays=2)
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    order = desk.give("hold", "--all", "--wait")
    held = now()
    kill(*site.relays)
    file_of(site, 0).unlink()
    restart_server(site, wiped=True)
    restart_wiped(robot)
    site.start_relay(1)
    assert wait_for(lambda: order in desk.run("list", "--timeout", 0.3).stdout, 20)
    site.start_relay(0)
    assert desk.ids() == [order] and wait_for(file_of(site, 0).exists, 10)
    assert_stood(robot, held, seconds=3)
    desk("lift", order)
    robot.drives()


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_relay_that_returns_alone_catches_up_from_a_server(make_site, disk):
    site = make_site(relays=2, relay_keys='catch_up = "anyone"')
    desk = Desk(site)
    serve(site)
    robots = [site.robot().drives(), site.robot().drives()]
    lifted = desk.give("hold", "--all")
    backup = file_of(site, 0).read_bytes()
    order = desk.give("hold", "--robots", "robot-1", "--wait", why="the later one")
    held = now()
    desk("lift", lifted)
    robots[1].drives()
    kill(*site.relays)
    file_of(site, 0).write_bytes(backup) if disk == "old" else file_of(site, 0).unlink()
    restart_server(site)
    for robot in robots:
        restart_wiped(robot)
    site.start_relay(0)
    robots[1].drives(1)
    assert_stood(robots[0], held)
    assert desk.ids() == [order]


def test_a_relay_that_returns_alone_takes_no_servers_word_for_the_orders(make_site):
    site = make_site(relays=2)
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    desk.give("limit", 0.4, "--all", "--wait")
    backup = file_of(site, 0).read_bytes()
    assert wait_for((site.folder / "server-1.key.orders").exists, 10)
    kill(site.servers[0], robot.process)
    desk.give("hold", "--all")
    held = now()
    kill(*site.relays)
    file_of(site, 0).write_bytes(backup)
    site.start_relay(0)
    restart_server(site)
    robot.start()
    assert wait_for(
        lambda: robot.metres(held) or "may have missed an order" in site.status().stdout, 25)
    with promise():
        assert robot.metres(held) == 0


@pytest.mark.parametrize("disk, keys", [("old", 'catch_up = "anyone"'), ("empty", "")])
def test_a_relay_that_nobody_can_bring_up_to_date_does_not_steer(make_site, disk, keys):
    site = make_site(relays=2, relay_keys=keys)
    desk = Desk(site)
    desk("lift", desk.give("hold", "--all"))
    backup = file_of(site, 0).read_bytes()
    desk.give("hold", "--robots", "robot-1")
    kill(*site.relays)
    file_of(site, 0).write_bytes(backup) if disk == "old" else file_of(site, 0).unlink()
    site.start_relay(0)
    serve(site)
    robots = [site.robot(), site.robot()]
    assert wait_for(lambda: "may have missed an order" in site.status().stdout, 25)
    with promise():
        assert site.metres() == 0
    assert desk.run("list", "--timeout", 0.5).returncode == 5
    site.start_relay(1)
    robots[1].drives()
    with promise():
        assert robots[0].metres() == 0


def test_an_order_that_is_not_durable_fails_but_holds_and_spreads(make_site):
    site = make_site(relays=2)
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    kill(site.relays[1])
    robot.drives()
    given = desk("hold", "--all", "--why", "alone", "--timeout", 3, exit=5)
    assert not given["durable"] and "only relay-0 has saved it" in given["problems"][0]
    assert stand(robot, seconds=1)
    site.start_relay(1)
    assert wait_for(lambda: b"alone" in file_of(site, 1).read_bytes(), 15)
    desk("lift", given["id"])
    robot.drives()


def test_a_lone_relay_confirms_only_from_a_disk_that_works(site):
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    assert wait_for(file_of(site, 0).exists, 10)
    file_of(site, 0).unlink()
    file_of(site, 0).mkdir()
    given = desk("hold", "--all", "--why", "no disk", "--timeout", 2, exit=5)
    assert "cannot write it" in given["problems"][0]
    assert stand(robot, seconds=1)
    assert "relay-0 cannot save orders" in site.status().stdout
    kill(site.relays[0])
    file_of(site, 0).rmdir()
    restart_server(site, wiped=True)
    site.start_relay(0)
    assert wait_for(lambda: desk.ids() == [given["id"]], 20), "the robot has the only copy"
    desk("lift", given["id"])
    robot.drives()
    kill(site.relays[0])
    file_of(site, 0).write_bytes(file_of(site, 0).read_bytes()[:-1])
    refused = site.leash("relay", "relay-0.toml")
    assert refused.returncode == 2 and "it is damaged" in refused.stderr


@pytest.mark.parametrize("verb", [["hold"], ["limit", 0.1]])
def test_a_robot_that_the_order_never_reaches_gets_no_plans(make_site, verb):
    """Its reason is so long that the order is the only large message to the robot."""
    site = make_site(proxied=True)
    desk = Desk(site)
    serve(site)
    assert wait_for(lambda: "nav/1" in site.status().stdout, 20)
    proxy = site.proxies[0]
    proxy.late, deliver = set(), proxy.deliver
    robot = site.robot().drives()
    radios = set(proxy.late)
    proxy.deliver = lambda data, to: (to in radios and len(data) > 500) or deliver(data, to)
    given = desk(*verb, "--all", "--why", "x" * 500, "--wait", "--timeout", 2, exit=4)
    assert [entry["robot"] for entry in given["not_obeying"]] == ["robot-1"]
    assert stand(robot) and robot.do("robot.restraints()") == []
    desk("lift", given["id"])
    robot.drives()


def test_a_robot_that_was_frozen_is_named_and_has_the_order_before_it_drives(site):
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    robot.process.send_signal(signal.SIGSTOP)
    done = desk.run("limit", 0.1, "--all", "--why", "fog", "--wait", "--timeout", 1.5)
    assert done.returncode == 4 and "robot-1: it has not confirmed" in done.stdout
    robot.process.send_signal(signal.SIGCONT)
    assert wait_for(lambda: robot.do("v") <= 0.1, 10)
    since = now()
    assert max(tick[1] for tick in robot.drives(0.1).ticks(since)) <= 0.1
