"""Facts that only one node knows reach status and the probes."""
import json
import socket
import socketserver
import threading

from rig import LEASH, SMALL, Kserve, free_port, get, isolate, metrics, run, slow, steady, wait_for
from rig.orders import kill


def quick_model():
    return Kserve(slow(0.05, steady(0.5)))


def comes_to(site, holds):
    seen = []

    def look():
        seen.append(json.loads(site.status("--json", "--all").stdout or "{}"))
        return seen[-1] and holds(seen[-1])

    assert wait_for(look, 40), seen[-1]
    return seen[-1]


def edit(config, old, new):
    config.write_text(config.read_text().replace(old, new))


def test_a_server_is_ready_only_while_relays_can_use_its_answers(site):
    model = quick_model()
    server, robot = site.server(model.url, slots=4), site.robot().drives()
    quick, model.policy = model.policy, slow(0.8, steady(0.5))
    assert wait_for(lambda: get(server.http, "/readyz")[0] == 503, 30)
    assert wait_for(
        lambda: metrics(server.http).get('leash_server_serving{server="server-1"}') == 0, 30)
    model.policy = quick
    robot.drives()
    assert wait_for(lambda: get(server.http, "/readyz")[0] == 200, 30)


def test_a_missing_member_is_named_and_a_relay_that_waits_for_it_is_not_ready(make_site):
    site = make_site(relays=2, relay_keys='catch_up = "relays"')
    site.server(quick_model().url, slots=2)
    robot = site.robot().drives()
    kill(site.relays[1])
    comes_to(site, lambda said: "until these are heard: relay-1." in str(said["findings"]))
    robot.drives()
    kill(site.relays[0])
    site.start_relay(0)
    assert wait_for(lambda: "missed an order" in get(site.addresses[0], "/readyz")[1], 30)
    comes_to(site, lambda said: "missed an order" in str(said["robots_in_trouble"]))
    site.start_relay(1)
    robot.drives()
    assert wait_for(lambda: get(site.addresses[0], "/readyz")[0] == 200, 30)


def test_a_relay_with_no_servers_is_ready_only_if_the_whole_pool_is_empty_and_unwanted(make_site):
    site = make_site(relays=1)
    site.issue("zone", "pool")
    kill(site.relays[0])
    site.start_relay(0)
    relay = site.addresses[0]
    assert wait_for(lambda: "no servers" in get(relay, "/readyz")[1], 30), "they may yet dial it"
    pod = site.spawn("pod", LEASH, "server", site.write(
        "pod.toml", f'key = "zone.key"\nreplica = "pod"\nrelays = ["{relay}"]\n'
                    f'[model]\nurl = "{quick_model().url}"\n{SMALL}'))
    robot = site.robot().drives()
    pod.terminate()
    assert wait_for(lambda: "no servers" in get(relay, "/readyz")[1], 30)
    robot.do("robot.set_task('')")
    assert wait_for(lambda: get(relay, "/readyz")[0] == 200, 30)


def test_a_relay_is_found_at_its_own_http_port_and_is_counted_once_when_dead(make_site):
    site = make_site(relays=2)
    first, second = site.addresses
    http = f"127.0.0.1:{free_port()}"
    kill(site.relays[1])
    edit(site.folder / "relay-1.toml", f'http = "{second}"', f'http = "{http}"')
    site.start_relay(1)
    site.server(quick_model().url, slots=2)
    site.robot().drives()
    site.addresses = [first]
    comes_to(site, lambda said: [relay["state"] for relay in said["relays"]] == ["open"] * 2)
    kill(site.relays[1])
    site.addresses = [first, http]
    comes_to(site, lambda said: "1 of 2 relays is down: relay-1." in str(said["findings"]))


def test_a_parked_robot_tells_of_a_disk_that_others_fill(make_site):
    isolate(network=False, mounts=True)
    site = make_site()
    card = site.folder / "card"
    card.mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=4g", "none", card)
    try:
        (card / "log").mkdir()
        (site.folder / "robot-1.log").symlink_to(card / "log")
        site.server(quick_model().url, slots=2)
        site.robot().drives().do("robot.set_task('')")
        comes_to(site, lambda said: said["robots"]["parked"] and said["verdict"]["cause"] == "none")
        run("mount", "-o", "remount,size=4m", card)
        comes_to(site, lambda said: said["verdict"]["cause"] == "disk_low")
    finally:
        run("umount", "--lazy", card)


def test_timelines_that_wait_for_a_relay_hold_up_no_other_page(site):
    host, port = site.addresses[0].split(":")

    class FarRelay(socketserver.BaseRequestHandler):
        """It gives a timeline only once the watcher has answered another request."""

        def handle(self):
            request = self.request.recv(65536)
            if b"/timeline" in request:
                get(page, "/healthz")
            with socket.create_connection((host, int(port))) as relay:
                relay.sendall(request)
                self.request.sendall(relay.makefile("rb").read())

    site.server(quick_model().url, slots=2)
    site.robot().drives()
    with socketserver.ThreadingTCPServer((host, free_port()), FarRelay) as front:
        threading.Thread(target=front.serve_forever, daemon=True).start()
        site.addresses = [f"{host}:{front.server_address[1]}"]
        page = site.watch()
        shown = wait_for(lambda: '"plan"' in get(page, "/timeline.json?name=robot-1")[1], 20)
        front.shutdown()
    assert shown


def test_metres_are_those_of_odometry(site):
    site.server(quick_model().url, slots=2)
    robot = site.robot(
        setup="def odometry(): robot.add_odometry("
              "leash.now(), 0.65 * v * unbraked(), 0.65 * w * unbraked())").drives(2)
    robot.do("robot.set_task('')")
    said = comes_to(site, lambda said: said["robots"]["parked"]
                    and said["all_robots"][0]["metres_per_s"] == 0)
    assert 0.4 < said["all_robots"][0]["driven_m"] / robot.metres() < 0.85
