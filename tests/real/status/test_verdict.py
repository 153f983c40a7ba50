"""What `leash status` and a watcher say of real fleets."""
import json
import random
import threading
import time

import pytest

from rig import Kserve, get, isolate, metrics, need, nft, now, slow, steady, wait_for
from rig.stalls import Stalls

GREEN = "well", "short"


def status(site):
    return json.loads(site.status("--json").stdout or "{}")


def comes_to(site, holds, seconds=40):
    """The first status for which that holds."""
    seen = []

    def look():
        seen.append(status(site))
        return seen[-1] and holds(seen[-1])

    assert wait_for(look, seconds), seen[-1]
    return seen[-1]


def verdict_on(page):
    return json.loads(get(page, "/status.json", 30)[1])["verdict"]


def causes(said):
    return [finding["cause"] for finding in said["findings"]]


@pytest.mark.parametrize("late_share", [0.5, 1])
def test_no_verdict_is_green_while_late_answers_make_robots_crawl(site, late_share):
    """The 5 s are extended only if the witness saw a stall. `LateAnswers` in tests/ops/cluster has
    that bound in virtual time."""
    stalls = Stalls()
    model, draw = Kserve(slow(0.3, steady(1))), random.Random(1)
    site.server(model.url, slots=12)
    robots = site.robot(), site.robot()
    page = site.watch()
    for robot in robots:
        robot.drives()
    time.sleep(5)
    model.policy = lambda inputs: slow(0.6 if draw.random() < late_share else 0.35,
                                       steady(1))(inputs)
    began = now()
    time.sleep(5)
    if stalls.any(began, now()):
        wait_for(lambda: verdict_on(page)["level"] not in GREEN, 10)
    start, verdicts = now(), []
    for _ in range(30):
        verdicts.append(verdict_on(page))
        time.sleep(1)
    speed = site.metres(start) / 2 / (now() - start)
    need(speed < 0.3, f"the robots did not crawl, but drove at {speed:.2f} m/s")
    assert [verdict for verdict in verdicts if verdict["level"] in GREEN] == []


def verdicts_of_a_crawl(site, page, crawl):
    """Those of the 15 s after the robots have driven under `crawl` m/s for 8 s."""
    need(wait_for(lambda: site.metres(now() - 8) < 8 * crawl, 30), "the robots did not crawl")
    start, verdicts = now(), []
    for _ in range(15):
        verdicts.append(verdict_on(page))
        time.sleep(1)
    need(site.metres(start) < 15 * crawl, "the robots did not crawl on")
    return verdicts


def test_no_verdict_is_green_while_tasks_come_too_often_to_drive_on(site):
    site.server(Kserve(slow(0.3, steady(1))).url, slots=12)
    robot, page = site.robot().drives(8), site.watch()
    robot.do("""
def retask():
    for task in range(1000):
        robot.set_task(f"go {task}")
        time.sleep(0.5)
threading.Thread(target=retask, daemon=True).start()""")
    verdicts = verdicts_of_a_crawl(site, page, 0.15)
    assert [verdict for verdict in verdicts if verdict["level"] in GREEN] == []
    assert "gives it a new task, hold or stop" in str(verdicts)


def test_no_verdict_is_green_while_a_lossy_downlink_holds_packets(make_site):
    site = make_site(proxied=True)
    proxy, held, draw = site.proxies[0], [], random.Random(1)
    site.server(Kserve(slow(0.35, steady(0.5))).url, slots=12)
    comes_to(site, lambda said: [model["well"] for model in said["models"]] == [1])
    proxy.late = set()
    site.robot().drives(4)
    page = site.watch()

    def hold(datagram, node):
        if node not in proxy.late:
            proxy.front.sendto(datagram, node)
        elif draw.random() > 0.27:
            held.append((datagram, node))

    def release():
        while True:
            time.sleep(draw.uniform(0.03, 0.58))
            while held:
                proxy.front.sendto(*held.pop(0))

    proxy.deliver = hold
    threading.Thread(target=release, daemon=True).start()
    verdicts = verdicts_of_a_crawl(site, page, 0.1)
    assert [verdict for verdict in verdicts if verdict["level"] in GREEN] == []


def test_a_site_with_no_robot_is_not_well_and_one_with_no_server_is_short(site):
    server = site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
    comes_to(site, lambda said: causes(said) == ["no_robots"])
    done = site.status()
    assert (done.returncode, done.stdout.split()[0]) == (4, "UNKNOWN")
    robot = site.robot().drives()
    robot.do("robot.set_speed_limit(0.3)")
    comes_to(site, lambda said: said["verdict"]["level"] == "well"
             and said["robots_with_notes"]["limited"] == 1)
    assert wait_for(lambda: "robot-1: under a limit of 0.3 m/s" in site.status().stdout, 20)
    page = site.watch()
    server.terminate()
    assert wait_for(lambda: metrics(page).get("leash_fleet_servers_wanted") == 1, 30)
    assert metrics(site.addresses[0])["leash_relay_short_of_slots"] == 1


def test_a_slow_camera_is_named_and_so_are_plans_that_are_too_short(site):
    model = Kserve(slow(0.3, steady(1)))
    site.server(model.url, slots=8)
    robot = site.robot().drives()
    robot.do("period = 1 / 3")
    comes_to(site, lambda said: "its camera gives a frame every" in said["verdict"]["words"])
    robot.do("period = 1 / 15")
    model.policy = slow(0.3, steady(1, steps=2))
    said = comes_to(site, lambda said: "too short: they last 200 ms" in str(said["findings"]))
    assert "malformed" not in str(said["findings"])


def test_a_dead_relays_calls_stay_and_its_http_key_is_not_blamed(make_site):
    site = make_site(relays=2)
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
    robot = site.robot().drives(2)
    page = site.watch()

    def watched():
        return json.loads(get(page, "/status.json", 30)[1])

    need(wait_for(lambda: all(relay["state"] != "silent" for relay in watched()["relays"])
                  and watched()["models"][0]["outcomes"]["planned"] > 0, 30), "no calls")
    before = watched()
    site.relays[max(0, 1, key=lambda i: before["relays"][i].get("robots", 0))].kill()
    seen = []
    assert wait_for(lambda: seen.append(watched()) or "relay_down" in causes(seen[-1]), 30)
    assert "`http`" not in str([said["findings"] for said in seen])
    planned = [said["models"][0]["outcomes"]["planned"] for said in [before, *seen]]
    assert min(planned) == planned[0]
    robot.drives()


def test_a_relay_that_is_cut_off_from_everyone_is_called_that(make_site):
    isolate()
    site = make_site(relays=3)
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)
    robot = site.robot().drives()
    port = site.addresses[0].partition(":")[2]
    nft(f"""table inet cut {{ chain input {{ type filter hook input priority 0
            udp sport {port} drop
            udp dport {port} drop
        }}
    }}""")
    said = comes_to(site, lambda said: causes(said) == ["relay_cut_off"])
    assert said["verdict"]["words"].endswith("relay-0.")
    robot.drives()
