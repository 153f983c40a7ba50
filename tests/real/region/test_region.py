"""Sites with keyrings of their own, which share pools. Each is in a network of its own, and can
reach only the hub, where the servers, the archive and the operator are."""
import json
import shutil
import signal
import tomllib
import time

import pytest

from rig import (LEASH, ROOT, SMALL, Kserve, free_port, get, isolate, metrics, need, nft, now,
                 other_computer, run, slow, steady, wait_for)
from rig.verdicts import promise


class Region:
    def __init__(self, make_site, *names):
        isolate()
        self.make_site, self.hub, self.sites = make_site, make_site(relays=0), {}
        self.model = Kserve(slow(0.03, steady(0.5)))
        (self.hub.folder / "region").mkdir()
        for name in names:
            self.add(name)

    def keys(self, *words):
        return run(LEASH, "keys", *words, cwd=self.hub.folder)

    def add(self, name):
        """A cluster that is already running becomes a site."""
        net = f"10.201.{len(self.sites)}"
        site = self.make_site(relays=2, host=f"{net}.2", prefix=other_computer(self.hub, name, net))
        self.sites[name], site.hub_host = site, f"{net}.1"
        site.issue("robot-1", "robot")
        shutil.copy(site.folder / "keyring.toml", self.hub.folder / f"region/{name}.toml")
        self.keys("site", f"region/{name}.toml", "--planned-slots", 1, "--relay", *site.addresses)
        self.install(name)
        return site

    def install(self, name):
        site = self.sites[name]
        shutil.copy(self.hub.folder / f"region/{name}.toml", site.folder / "new")
        (site.folder / "new").replace(site.folder / "keyring.toml")
        for relay in site.relays:
            need(wait_for(lambda: "listens" in site.said(relay.name), 30), "no relay")
            relay.send_signal(signal.SIGHUP)

    def replica(self, name):
        config = self.hub.write(f"{name}.toml", f'key = "zone.key"\nreplica = "{name}"\n'
                                                f'[model]\nurl = "{self.model.url}"\n{SMALL}')
        return self.hub.spawn(name, LEASH, "server", config)

    def pool(self, replicas):
        self.keys("issue", "region", "zone", "--role", "pool")
        return [self.replica(f"pod-{i}") for i in range(replicas)]

    def status(self, *addresses):
        addresses = addresses or [site.addresses[0] for site in self.sites.values()]
        said = self.hub.leash("status", *addresses, "--json").stdout
        return json.loads(said or '{"findings": [], "sites": [], "pools": []}')

    def says(self, cause, words, *addresses):
        return wait_for(lambda: any(one["cause"] == cause and words in one["words"]
                                    for one in self.status(*addresses)["findings"]), 30)

    def watch(self):
        self.hub.addresses = [f"{name}={site.addresses[0]}" for name, site in self.sites.items()]
        return self.hub.watch()


@pytest.fixture
def make_region(make_site):
    return lambda *names: Region(make_site, *names)


def stands(robot):
    def for_a_second():
        start = now()
        time.sleep(1)
        return robot.metres(start) == 0
    return wait_for(for_a_second, 30)


def test_three_sites_share_a_pool_and_a_cut_line_is_named(make_region):
    region = make_region("leeds", "york", "hull")
    region.pool(3)
    robots = {name: site.robot() for name, site in region.sites.items()}
    for robot in robots.values():
        robot.drives()
    assert all(row["server"].startswith("zone:pod-") for row in robots["hull"].logged())
    assert region.says("none", "3 robots at 3 sites")
    page = region.watch()
    assert "region.js" in get(page, "/")[1] and "live.js" in get(page, "/sites/york/")[1]

    nft("table inet line { chain in { type filter hook input priority 0; "
        'iifname "york" meta l4proto udp drop; }; }')
    assert region.says("line_cut", "york: The site's line is cut", page)
    assert wait_for(lambda: metrics(page).get('leash_site_line{state="cut",site="york"}'), 30)
    assert stands(robots["york"])
    robots["leeds"].drives()
    nft("delete table inet line")
    robots["york"].drives()
    assert region.says("none", "3 robots at 3 sites")

    run("ip", "link", "set", "hull", "down")
    assert region.says("no_relay", "hull: No relay answers", page)


def test_a_thin_line_is_named(make_region):
    region = make_region("york")
    region.pool(1)
    region.sites["york"].robot().drives()
    nft("table inet line { chain in { type filter hook input priority 0; "
        'iifname "york" meta l4proto udp limit rate over 15/second drop; }; }')
    assert region.says("line_thin", "line is")


def test_a_site_joins_and_a_pool_is_revoked_with_no_restart(make_region):
    region = make_region("leeds")
    region.pool(2)
    first = region.sites["leeds"].robot().drives()
    second = region.add("york").robot()
    assert "for leeds, york" in region.keys("issue", "region", "zone")
    second.drives()
    first.drives()

    assert "at leeds, york" in region.keys("revoke", "region", "zone")
    for name in region.sites:
        region.install(name)
    assert stands(first) and stands(second)


def test_a_restarted_shared_server_tells_restored_relays_what_their_site_revoked(make_region):
    region = make_region("leeds", "york")
    leeds, york = region.sites.values()
    backup = (york.folder / "keyring.toml").read_text()
    [pod] = region.pool(1)
    stolen, namesake = york.robot().drives(), leeds.robot()
    region.keys("revoke", "region/york.toml", "robot-1")
    region.install("york")
    need(wait_for((region.hub.folder / "zone.key.withdrawn.york").exists, 30), "no note")
    for process in pod, *york.relays:
        process.kill()
        process.wait()
    assert stands(stolen)
    york.write("keyring.toml", backup)
    (york.folder / "keyring.toml.revoked").unlink()
    restored = now()
    york.start_relay()
    region.replica("pod-0")
    assert wait_for(lambda: "another relay's keyring revokes" in york.said("relay-0"), 30)
    namesake.drives()
    with promise():
        assert stolen.metres(restored) == 0


def test_one_sites_keyring_makes_no_node_of_another(make_region):
    region = make_region("leeds", "york")
    leeds, hub = region.sites["leeds"], region.hub
    shutil.copy(region.sites["york"].folder / "keyring.toml", hub.folder / "stolen.toml")
    region.keys("issue", "stolen.toml", "server-1", "--role", "server")
    hub.dialled = leeds.addresses
    hub.server(region.model.url)
    robot = leeds.robot()
    assert wait_for(lambda: "belongs to another keyring" in leeds.said("relay-0"), 30)
    with promise():
        assert robot.metres() == 0
    region.pool(1)
    robot.drives()


def test_one_archive_keeps_each_sites_logs_apart(make_region):
    region = make_region("leeds")
    hub, port = region.hub, free_port()
    hub.write("archive.toml", 'hardware = "pretend"\nfolder = "archive"\nkeyring = "region"\n'
                              f'listen = "0.0.0.0:{port}"')
    archive = hub.spawn("archive", LEASH, "archive", "archive.toml")
    need(wait_for(lambda: "listens" in hub.said("archive"), 30), hub.said("archive"))
    region.add("york")
    archive.send_signal(signal.SIGHUP)
    region.pool(2)
    robots = {name: site.robot(log=f'archive = "{site.hub_host}:{port}"')
              for name, site in region.sites.items()}

    def is_archived(name):
        robots[name].drives().exit()
        sent = {file.name for file in hub.folder.glob(f"archive/{name}/robot-1/*.leashlog")}
        robots[name].start()
        return sent and sent <= {file.name for file in robots[name].log.glob("*.leashlog")}

    for name in robots:
        assert wait_for(lambda: is_archived(name), 30), hub.said("archive")


def test_verify_finds_damage_in_a_regions_archive(make_site):
    hub = make_site(relays=0)
    for site in "leeds", "york":
        log = shutil.copytree(ROOT / "tests/release-0.4.0/log", hub.folder / f"archive/{site}/tug")
    assert hub.leash("log", "verify", "archive").stdout.count("tug is intact") == 2
    max(log.glob("*.leashlog")).unlink()
    verdict = hub.leash("log", "verify", "archive/leeds", "archive/york")
    assert verdict.returncode == 1 and "york/tug is DAMAGED" in verdict.stdout


def test_verify_never_passes_an_archive_of_which_it_read_nothing(make_site):
    hub = make_site(relays=0)
    for folder in "unmounted", "archive/leeds/tug", "archive/lost+found":
        (hub.folder / folder).mkdir(parents=True)
    for folders in ["unmounted"], ["archive"], ["archive/leeds", "archive/lost+found"]:
        assert hub.leash("log", "verify", *folders).returncode == 2
    shutil.copytree(ROOT / "tests/release-0.4.0/log", hub.folder / "archive/york/tug")
    assert hub.leash("log", "verify", "archive").returncode == 0


def test_clips_of_two_sites_robots_with_one_name_are_told_apart(make_site):
    hub = make_site(relays=0)
    for site in "leeds", "york":
        log = shutil.copytree(ROOT / "tests/release-0.4.0/log", hub.folder / f"archive/{site}/tug")
        (log / "clip.part").write_bytes(bytes(5000))
    said = hub.leash("log", "clips", "archive").stdout
    assert "leeds/tug:" in said and "york/tug:" in said and said.count("5 kB") == 2


def test_a_sites_relays_find_and_miss_each_other_by_its_keyring(make_site):
    site = make_site(relays=0)
    addresses = [f"127.0.0.1:{free_port()}" for _ in range(2)]
    site.keys("site", "--planned-slots", 1, "--relay", *addresses)

    def start(name, address):
        site.spawn(name, LEASH, "relay", site.write(
            f"{name}.toml", f'name = "{name}"\naddress = "{address}"\nlisten = "{address}"\n'
                            'keyring = "keyring.toml"'))

    def status(key):
        return json.loads(site.leash("status", addresses[0], "--json").stdout or "{}").get(key, [])

    def is_missed():
        return any(one["cause"] == "relay_down" and addresses[1] in one["words"]
                   for one in status("findings"))

    start("a", addresses[0])
    assert wait_for(is_missed, 30), status("findings")
    start("b", addresses[1])
    assert wait_for(lambda: len(status("relays")) == 2 and not is_missed(), 30), status("findings")


def test_a_pool_grows_from_nothing_and_only_lost_capacity_is_a_finding(make_region):
    region = make_region("leeds")
    page = region.watch()
    robot = region.sites["leeds"].robot()

    def wanted():
        series = [slots for name, slots in metrics(page).items()
                  if name.startswith("leash_fleet_slots_wanted")]
        return sum(series) if series else None

    assert wait_for(lambda: wanted() == 1, 30)
    drained, killed, _ = region.pool(3)
    robot.drives()
    assert region.says("none", "3 servers")
    drained.terminate()
    assert region.says("none", "2 servers")
    killed.kill()
    assert region.says("capacity_lost", "zone has lost 1 of its 2 slots")
    region.replica("pod-new")
    assert region.says("none", "2 servers")
    robot.exit()
    assert wait_for(lambda: wanted() == 0, 30)


def test_a_site_that_is_lent_nothing_is_told_so_and_drives_once_its_cap_is_raised(make_region):
    region = make_region("york")
    region.keys("site", "region/york.toml", "--max-slots", 0)
    region.pool(2)
    robot = region.sites["york"].robot()
    assert region.says("no_share", "--max-slots")
    with promise():
        assert robot.metres() == 0
    region.keys("site", "region/york.toml", "--max-slots", 1)
    region.keys("issue", "region", "zone")
    robot.drives()


def test_a_contended_reserve_is_given_while_it_is_wanted(make_region):
    region = make_region("leeds", "york")
    region.model = Kserve(slow(0.25, steady(0.5)))
    region.keys("site", "region/york.toml", "--planned-slots", 1.5)
    region.pool(4)
    robots = {name: [site.robot() for _ in range(3)] for name, site in region.sites.items()}

    def borrow(**slots):
        return wait_for(lambda: slots == {site["name"]: site["borrowed_slots"]
                                          for site in region.status()["sites"]}, 30)

    assert borrow(leeds=2, york=2), region.status()
    region.keys("site", "region/leeds.toml", "--reserved-slots", 3)
    region.keys("issue", "region", "zone")
    assert borrow(leeds=3, york=1), region.status()
    robots["leeds"][0].drives()
    for robot in robots["leeds"]:
        robot.exit()
    assert borrow(leeds=0, york=4), region.status()
    robots["york"][0].drives()


def masters(make_site, sites=""):
    """A region's folder with no node running, and `leash keys` beside it."""
    hub = make_site(relays=0)
    (hub.folder / "region").mkdir()

    def keys(*words):
        done = hub.leash("keys", *words)
        return done.stdout if done.returncode == 0 else f"refused: {done.stderr}"

    for name in sites:
        keys("init", f"region/{name}.toml")
        keys("site", f"region/{name}.toml", "--relay", "127.0.0.1:1", "--planned-slots", 2)
    return hub, keys


@pytest.mark.parametrize("noted", [True, False])
def test_a_shared_key_is_revoked_at_a_site_whose_master_is_from_before_it(make_site, noted):
    hub, keys = masters(make_site, "abc")
    backup = (hub.folder / "region/a.toml").read_text()
    keys("issue", "region", "zone", "--role", "pool", *["--site", "a", "--site", "b"] * noted)
    hub.write("region/a.toml", backup)
    if noted:
        assert "for a, b." in keys("issue", "region", "zone")
        hub.write("region/a.toml", backup)
    else:
        (hub.folder / "region/a.toml.issued").unlink()
    keys("revoke", "region", "zone")
    assert "revoked; shared" in keys("list", "region/a.toml")


@pytest.mark.parametrize("revoked", [True, False])
def test_a_narrowed_key_is_not_widened_once_its_site_is_removed(make_site, revoked):
    hub, keys = masters(make_site, "abc")
    keys("issue", "region", "guest", "--role", "operator")
    keys("issue", "region", "guest", "--site", "c")
    assert "for c." in keys("issue", "region", "guest")
    if revoked:
        keys("revoke", "region", "guest", "--keep-newest")
    (hub.folder / "region/c.toml").unlink()
    (hub.folder / "guest.key").unlink()
    assert "for none of these sites" in keys("issue", "region", "guest")
    assert "left-out" not in keys("list", "region")
    assert "for a." in keys("issue", "region", "guest", "--site", "a")
    assert "for a." in keys("issue", "region", "guest")


@pytest.mark.parametrize("listed", [True, False])
def test_a_master_that_missed_a_shared_key_neither_drops_its_site_nor_keeps_an_older_key(
        make_site, listed):
    hub, keys = masters(make_site, "abc")
    backups = [(hub.folder / "region/a.toml").read_text()]
    for _ in range(3):
        keys("issue", "region", "zone", "--role", "pool", "--site", "a", "--site", "b")
        backups.append((hub.folder / "region/a.toml").read_text())
    hub.write("region/a.toml", backups[listed])
    (hub.folder / "region/a.toml.issued").unlink()
    assert not listed or "does not say whether" in keys("issue", "region", "zone")
    keys("revoke", "region", "zone", "--keep-newest")

    def zone(text):
        return next((node for node in tomllib.loads(text)["nodes"] if node["name"] == "zone"), {})

    assert (zone((hub.folder / "region/a.toml").read_text()).get("revoked")
            == zone(backups[-1])["generation"] - 1)


def test_a_revocation_does_not_widen_a_shared_key(make_site):
    _, keys = masters(make_site, "abc")
    keys("issue", "region", "guest", "--role", "operator", "--site", "b")
    keys("revoke", "region", "guest")
    assert "for b." in keys("issue", "region", "guest")


def test_a_key_does_not_overwrite_that_of_another_sites_namesake(make_site):
    hub, keys = masters(make_site, "ab")
    keys("issue", "region/a.toml", "picker", "--role", "robot")
    first = (hub.folder / "picker.key").read_text()
    assert "another --out" in keys("issue", "region/b.toml", "picker", "--role", "robot")
    assert (hub.folder / "picker.key").read_text() == first
    keys("rotate", "region/a.toml")
    keys("retire", "region/a.toml", "--force")
    assert "Wrote" in keys("issue", "region/a.toml", "picker")


def test_a_shared_key_leaves_a_sites_own_namesake_alone(make_site):
    hub, keys = masters(make_site, "abc")
    for name in "bc":
        keys("issue", f"region/{name}.toml", "gpu", "--role", "server", "--out", f"{name}.key")
    assert "would displace" in keys("issue", "region", "gpu", "--all-sites")
    assert "for a, b." in keys("issue", "region", "gpu", "--site", "a", "--site", "b")
    assert "would displace" in keys("issue", "region", "gpu", "--all-sites")
    assert "Other sites may still take" in keys("revoke", "region/a.toml", "gpu")
    assert "c also has a gpu of its own" in keys("revoke", "region", "gpu")
    assert "revoked" in keys("list", "region/b.toml")
    assert "revoked" not in keys("list", "region/c.toml")


def test_keys_that_would_widen_or_narrow_a_node_by_mistake_are_refused(make_site):
    hub, keys = masters(make_site)
    for name in "abc":
        keys("init", f"region/{name}.toml")
        assert "names no site" in keys("list", "region")
        assert f"Site {name}" in keys("site", f"region/{name}.toml", "--relay", "127.0.0.1:1",
                                      "--planned-slots", 2)
    assert "at most 1" in keys("site", "region/a.toml", "--reserved-slots", 2, "--max-slots", 1)
    assert "belongs to one site" in keys("issue", "region", "picker", "--role", "robot")
    keys("issue", "region/a.toml", "own", "--role", "server")
    assert "one site's own" in keys("issue", "region", "own")
    assert "for a, b." in keys("issue", "region", "own", "--site", "a", "--site", "b")
    assert "for a, b." in keys("issue", "region", "own")
    assert "name the folder" in keys("issue", "region/a.toml", "own")
    assert "for c." in keys("issue", "region", "own", "--site", "c")
    keys("revoke", "region", "own", "--keep-newest")
    assert "valid" not in keys("list", "region/a.toml")
    assert "valid; shared" in keys("list", "region/c.toml")

    keys("issue", "region", "zone", "--role", "pool")
    whole = (hub.folder / "zone.key").read_text()
    hub.write("server.toml", 'key = "zone.key"\n[model]\n'
                             f'url = "{Kserve(slow(0, steady(0.5))).url}"\n{SMALL}')
    assert hub.leash("server", "server.toml", "--check").returncode == 0
    hub.write("zone.key", whole[:whole.index('  {name = "c"')])
    assert hub.leash("server", "server.toml", "--check").returncode == 2

    shutil.copy(hub.folder / "region/a.toml", hub.folder / "region/d.toml")
    keys("site", "region/d.toml", "--name", "d")
    assert "the same secret" in keys("issue", "region", "zone")


def test_one_order_holds_every_site_and_names_one_that_it_misses(make_region):
    region = make_region("leeds", "york")
    region.pool(2)
    leeds, york = (site.robot().drives() for site in region.sites.values())
    region.keys("issue", "region", "desk", "--role", "operator")
    for name in region.sites:
        region.install(name)

    def order(*words, exit=0):
        done = region.hub.leash("order", *words, "--key", "desk.key", "--json")
        assert done.returncode == exit, done.stderr
        return json.loads(done.stdout)

    everywhere = order("hold", "--all", "--why", "recall", "--wait")
    local = order("hold", "--site", "york", "--why", "flood", "--wait")
    assert (everywhere["obeying"], local["obeying"]) == (
        ["leeds/robot-1", "york/robot-1"], ["york/robot-1"])
    assert stands(leeds) and stands(york)
    assert [one["in_force_at"] for one in order("list")] == [["leeds", "york"], ["york"]]
    assert wait_for(lambda: [one["obeying"] for one in region.status()["orders"]] == [2, 1], 20)
    order("lift", everywhere["id"])
    leeds.drives()
    assert york.do("v") == 0

    for relay in region.sites["york"].relays:
        relay.kill()
    named = [f"{name}={site.addresses[0]}" for name, site in region.sites.items()]
    missed = order("hold", "--all", "--why", "again", "--timeout", 2, exit=5)
    assert missed["problems"][0].startswith("at york, no relay answered")
    assert f"leash order repeat {missed['id']}" in missed["problems"][-1]
    assert stands(leeds)
    assert [one["whom"] for one in region.status(*named)["orders"]] == [
        "all robots (not known at york)"]
    for relay in range(len(region.sites["york"].relays)):
        region.sites["york"].start_relay(relay)
    assert wait_for(lambda: missed["id"] in str(york.do("robot.restraints()")), 20)
    order("lift", local["id"])
    assert stands(york)
    assert [one["whom"] for one in region.status()["orders"]] == ["all robots"]
    order("lift", missed["id"])
    york.drives()


def test_a_site_that_joins_under_a_hold_is_a_fault_until_the_hold_is_taken_there(make_region):
    region = make_region("leeds")
    region.keys("issue", "region", "desk", "--role", "operator")
    region.add("york")
    region.install("leeds")
    region.pool(2)
    leeds, york = (site.robot() for site in region.sites.values())
    leeds.drives()

    def order(*words, exit=0):
        done = region.hub.leash("order", *words, "--key", "desk.key", "--json")
        assert done.returncode == exit, done.stderr
        return json.loads(done.stdout)

    def obeys(robot, given):
        return any(given["id"] in words for words in robot.do("robot.restraints()"))

    limit = order("limit", 0.3, "--all", "--why", "fog", exit=5)
    hold = order("hold", "--all", "--why", "recall", "--wait", exit=5)
    assert "does NOT reach york" in hold["problems"][0] and obeys(leeds, hold)
    assert region.says("orders_differ", f"leash order repeat {hold['id']}")
    assert "all robots, but NOT at york" in [one["whom"] for one in region.status()["orders"]]
    assert region.status()["findings"][0]["level"] == "fault"

    region.keys("issue", "region", "desk", "watcher", "--role", "operator")
    region.install("york")
    assert order("repeat", limit["id"], "--wait")["obeying"] == ["leeds/robot-1", "york/robot-1"]
    assert obeys(york, limit) and not obeys(york, hold)
    region.hub.spawn("watcher", LEASH, "watch", region.sites["leeds"].addresses[0],
                     "--listen", f"127.0.0.1:{free_port()}", "--key", "watcher.key")
    assert wait_for(lambda: obeys(york, hold) and len(order("list")) == 2, 20)
    with promise():
        assert york.metres() == 0
    assert [(one["by"], one["in_force_at"]) for one in order("list")] == [
        ("desk", ["leeds", "york"])] * 2

    named = order("hold", "--robots", "leeds/robot-1", "--why", "loose load", "--wait")
    assert named["obeying"] == ["leeds/robot-1"]
    order("lift", hold["id"])
    york.drives()
    region.keys("site", "region/leeds.toml", "--name", "leeds-north")
    region.keys("issue", "region", "desk")
    region.install("leeds"), region.install("york")
    assert wait_for(lambda: not region.hub.leash("order", "list", "--key", "desk.key").returncode,
                    20)
    order("lift", named["id"])
    leeds.drives()
