"""Where an order may have been missed, no answer says otherwise."""
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from rig import LEASH, get, now, wait_for
from rig.orders import Desk, kill, serve, stand
from rig.verdicts import promise


def restart_wiped_with_no_relays_listed(site, relay):
    kill(site.relays[relay])
    (site.folder / f"relay-{relay}.orders").unlink()
    config = site.folder / f"relay-{relay}.toml"
    config.write_text(re.sub(r"(?m)^relays = .*", "", config.read_text()))
    site.start_relay(relay)


def test_a_part_of_the_fleet_that_is_cut_off_is_not_said_to_hold(make_site):
    """Relay 2 has its own server and robot. All others dial it through a proxy, which fails."""
    site = make_site(relays=3, proxied=True)
    desk = Desk(site)
    desk("lift", desk.give("hold", "--all", "--wait"))
    assert wait_for((site.folder / "relay-2.orders").exists, 10)
    site.proxies[2].passes = lambda *_: False
    restart_wiped_with_no_relays_listed(site, 2)
    site.dialled = site.addresses[2:]
    serve(site)
    apart = site.robot().drives()
    site.dialled = site.addresses[:2]
    serve(site)
    near = site.robot().drives()

    done = desk.run("hold", "--all", "--why", "spill", "--wait", "--timeout", 5)
    apart.drives()
    assert done.returncode == 4 and "Robots of relay-2 are not counted" in done.stdout, done
    assert stand(near, seconds=0.5)
    assert wait_for(lambda: "1 of 2 robots obey" in site.status().stdout, 10), site.status().stdout
    assert wait_for(lambda: "is not in force at relay-2" in site.status().stdout, 10)
    desk.give("hold", "--all", why="durable all the same")

    site.proxies[2].passes = lambda *_: True
    assert wait_for(lambda: apart.do("robot.state().name") == "HELD", 20)


def test_a_relay_that_only_the_operator_knows_of_is_not_passed_over(make_site):
    site = make_site(relays=2, proxied=True)
    desk = Desk(site)
    desk("lift", desk.give("hold", "--all"))
    for proxy in site.proxies:
        proxy.passes = lambda *_: False
    restart_wiped_with_no_relays_listed(site, 0)
    site.dialled[0] = site.addresses[0]
    done = desk.run("hold", "--all", "--why", "spill", "--wait", "--timeout", 8)
    assert done.returncode == 4 and f"Robots of {site.dialled[1]} are not" in done.stdout, done


def test_a_wiped_relay_waits_to_be_found_before_it_answers(make_site):
    site = make_site(relays=2, proxied=True)
    desk = Desk(site)
    serve(site)
    robot = site.robot().drives()
    order = desk.give("limit", 0.4, "--all")
    site.proxies[0].passes = lambda *_: False
    robot.drives(1)
    site.dialled = site.addresses[:1]
    restart_wiped_with_no_relays_listed(site, 0)
    found_at = now() + 0.6
    site.proxies[0].passes = lambda *_: now() > found_at
    assert wait_for(lambda: get(site.addresses[0], "/healthz")[0], 10)
    with ThreadPoolExecutor() as pool:
        listed = pool.submit(desk.ids)
        given = desk("hold", "--all", "--why", "spill", "--wait", "--timeout", 6, exit=5)
    assert (given["saved_by"], given["obeying"]) == ([], ["robot-1"])
    assert "list the other relays in `relays`" in given["problems"][0]
    assert order in listed.result()


def test_relays_that_have_just_started_wait_for_their_robots_before_they_count_them(make_site):
    site = make_site(relays=2)
    desk = Desk(site)
    serve(site)
    robot = site.robot(limits="expire_after_ms = 1500").drives()
    kill(*site.relays)
    site.start_relay(0)
    site.start_relay(1)
    assert desk("hold", "--all", "--why", "spill", "--wait")["obeying"] == ["robot-1"]
    assert stand(robot, seconds=1)


def test_a_wiped_relay_waits_if_a_server_has_orders_under_a_secret_that_is_gone(make_site):
    site = make_site(relays=2)
    desk = Desk(site)
    server = serve(site)
    robot = site.robot().drives()
    order = desk.give("hold", "--all", "--wait")
    assert wait_for((site.folder / "server-1.key.orders").exists, 10)
    kill(*site.relays, server, robot.process)
    held = now()
    for file in [*site.folder.glob("*.key*"), *site.folder.glob("keyring*")]:
        if file.suffix != ".orders":
            file.unlink()
    site.keys("init")
    for name, role in ("night-shift", "operator"), ("server-1", "server"), ("robot-1", "robot"):
        site.issue(name, role)
    (site.folder / "relay-0.orders").unlink()
    shutil.rmtree(robot.log)
    site.start_relay(0)
    site.spawn("server-1", LEASH, "server", "server-1.toml")
    robot.start()
    assert wait_for(
        lambda: robot.metres(held) or "may have missed an order" in site.status().stdout, 25)
    with promise():
        assert robot.metres(held) == 0
    site.start_relay(1)
    desk("lift", order)
    robot.drives()


def test_the_latest_model_stands_on_a_robot_that_comes_from_another_cluster(make_site):
    old, new = make_site(), make_site()
    serve(old, "1")
    robot = old.robot().drives()
    for _ in range(2):
        Desk(old).give("model", "nav/1", "--all", "--wait")
    robot.exit()
    serve(new, "1")
    serve(new, "2")
    (new.folder / robot.log.name).mkdir()
    shutil.copy(robot.log / "orders", new.folder / robot.log.name)
    robot = new.robot().drives()
    assert {answer[1] for answer in robot.events("answer")} == {"nav/1"}
    Desk(new).give("model", "nav/2", "--all", "--wait", "--force")
    assert wait_for(lambda: robot.events("answer")[-1][1] == "nav/2", 15)


JITTER = """
import itertools
sides = itertools.cycle([-0.02] * 4 + [0.02])
def camera(captured):
    robot.add_frame(captured, jpeg, [x, next(sides), yaw, v, w, number])
"""


def test_a_robot_whose_position_jitters_on_an_areas_edge_stays_held(site):
    desk = Desk(site)
    serve(site)
    robot = site.robot(setup=JITTER, on_map=True).drives()
    desk.give("hold", "--area=-99,0,99,9")
    assert wait_for(lambda: robot.do("robot.state().name == 'HELD' and v == 0"), 10)
    assert stand(robot, seconds=3)
    robot.do("sides = itertools.repeat(-1.0)")
    robot.drives()


def test_a_lift_that_every_relay_refuses_has_no_id(make_site):
    site = make_site(relays=2)
    desk = Desk(site)
    serve(site)
    hold = desk.give("hold", "--all")
    kill(*site.relays)
    site.start_relay(0)
    assert wait_for(lambda: "caught up" in desk.run("list", "--timeout", 0.5).stderr, 20)
    refused = desk("lift", hold, "--timeout", 1, exit=5)
    assert refused["id"] is None and "nothing was changed" in refused["problems"]


def test_a_relay_that_has_moved_to_another_cluster_brings_no_orders(site):
    Desk(site).give("hold", "--all")
    kill(*site.relays)
    site.keys("rotate")
    site.keys("retire", "--force")
    site.keys("site", "--name", "leeds", "--relay", *site.dialled, "--planned-slots", 1)
    assert site.leash("relay", "relay-0.toml", "--check").returncode == 0
    (site.folder / "keyring.toml").unlink()
    site.keys("init")
    site.keys("site", "--name", "york", "--relay", *site.dialled, "--planned-slots", 1)
    done = site.leash("relay", "relay-0.toml", "--check")
    assert done.returncode == 2 and "relay-0.orders" in done.stderr, done


def test_a_hold_crosses_a_round_trip_of_over_a_second(make_site):
    site = make_site(proxied=True)
    line = site.proxies[0]
    desk = Desk(site)
    desk.ids()
    line.deliver = lambda *sent: threading.Timer(1.1, line.front.sendto, sent).start()
    desk.give("hold", "--all", "--timeout", 40)
