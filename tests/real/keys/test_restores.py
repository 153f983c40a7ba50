"""Machines come back from backups that are older than a revocation, and the key stays out."""
import shutil
import signal
import time

from rig import Kserve, need, now, slow, steady, wait_for
from rig.orders import Desk
from rig.verdicts import promise


def serve(site):
    return site.server(Kserve(slow(0.05, steady(0.5))).url, slots=2)


def says(site, name, words, seconds=30):
    return wait_for(lambda: words in site.said(name), seconds)


def stop(process):
    process.kill()
    process.wait()


def back_up(site):
    return shutil.copy(site.folder / "keyring.toml", site.folder / "old-keyring.toml")


def revoke(site, *names):
    """Returns once the relay has told the server."""
    site.keys("revoke", *names)
    site.relays[0].send_signal(signal.SIGHUP)
    need(wait_for((site.folder / "server-1.key.withdrawn").exists, 30), "the server was not told")


def restore_relay(site, backup):
    """Its whole disk, with the notes."""
    stop(site.relays[0])
    shutil.copy(backup, site.folder / "keyring.toml")
    (site.folder / "keyring.toml.revoked").unlink()
    site.start_relay()


def two_robots_with_sealed_logs(site):
    robots = site.robot(), site.robot()
    for robot in robots:
        robot.drives()
    for robot in robots:
        robot.exit()
    return robots


def start_with(archive, robot):
    robot.site.robot_config(robot.name, log=f"{archive.line}\nimages_mb = 0")
    robot.start()


def assert_only_the_rightful_is_archived(archive, stolen, rightful):
    began = now()
    start_with(archive, stolen)
    assert not wait_for(lambda: archive.segments_of(stolen), 8)
    assert archive.process.poll() is None and stolen.metres(began) == 0
    assert says(archive.site, "archive", f"refused {stolen.name}")
    assert says(archive.site, "archive", "Install the newest keyring")
    start_with(archive, rightful)
    assert wait_for(lambda: archive.segments_of(rightful), 50), archive.said()
    assert not archive.segments_of(stolen)


def test_a_restored_archive_takes_nothing_from_a_revoked_robot(site):
    serve(site)
    stolen, rightful = two_robots_with_sealed_logs(site)
    backup = back_up(site)
    revoke(site, stolen.name)
    assert_only_the_rightful_is_archived(site.archive(keyring=backup.name), stolen, rightful)


def test_an_archive_that_is_restored_with_its_relay_waits_for_what_a_server_knows(site):
    server = serve(site)
    stolen, rightful = two_robots_with_sealed_logs(site)
    backup = back_up(site)
    revoke(site, stolen.name)
    stop(server)
    restore_relay(site, backup)
    time.sleep(6)  # A pool can take much longer to come back.
    archive = site.archive(keyring=backup.name)
    start_with(archive, stolen)
    need(wait_for(lambda: "refused" in archive.said() or archive.segments_of(stolen), 30),
         "the robot did not call")
    stolen.kill()
    assert not archive.segments_of(stolen)
    site.spawn(server.name, *server.args)
    assert says(site, "archive", "Install the newest keyring")
    assert_only_the_rightful_is_archived(archive, stolen, rightful)


def test_an_archive_that_hears_no_relay_takes_nothing_and_says_why(site):
    serve(site)
    robot = site.robot().drives()
    robot.exit()
    stop(site.relays[0])
    archive = site.archive()
    start_with(archive, robot)
    for name in "archive", robot.name:
        assert says(site, name, "no relay has told the archive")
    assert site.addresses[0] in archive.said() and not archive.segments_of(robot)


def test_a_restored_relay_steers_nobody_until_it_has_its_servers_list(make_site):
    site = make_site(proxied=True)
    serve(site)
    stolen, rightful = site.robot().drives(), site.robot().drives()
    others = [f"picker-{i}" for i in range(200)]
    site.keys("issue", *others, "--role", "robot")
    backup = back_up(site)
    revoke(site, stolen.name, *others)
    need(says(site, stolen.name, "does not accept"), "the relay kept the revoked robot")

    lost = []

    def loses_pieces_of_lists(toward_relay, datagram):
        if toward_relay and 1080 < len(datagram) < 1110:
            lost.append(now())
            return False
        return True

    site.proxies[0].passes = loses_pieces_of_lists
    restored = now()
    restore_relay(site, backup)
    need(wait_for(lambda: lost, 30), "the server offered no list")
    time.sleep(8)  # Longer than a server stays with a relay that does not answer.
    assert stolen.metres(restored + 1) == 0
    assert says(site, "relay-0", "the slots of server server-1 are not used")

    site.proxies[0].passes = lambda toward_relay, datagram: True
    rightful.drives()
    assert stolen.metres(restored + 1) == 0
    assert says(site, "relay-0", "Install the newest keyring")


def test_a_restored_relay_awaits_its_servers_list_before_it_takes_an_order(site):
    desk, server = Desk(site), serve(site)
    backup = back_up(site)
    revoke(site, "night-shift")
    server.send_signal(signal.SIGSTOP)
    restored = now()
    restore_relay(site, backup)
    done = desk.run("hold", "--all", "--why", "an old script", "--timeout", 1.5)
    assert "no relay answered" in done.stderr or now() > restored + 3, done
    server.send_signal(signal.SIGCONT)
    assert says(site, "relay-0", "Install the newest keyring")
    assert desk.run("list", "--timeout", 1).returncode == 5
    site.issue("day-shift", "operator")
    assert desk.run("list", key="day-shift.key").returncode == 0


def test_a_restored_lone_relay_ends_only_the_orders_that_a_key_gave_once_revoked(site):
    desk, server = Desk(site), serve(site)
    site.issue("former", "operator")
    backup = back_up(site)
    desk.run("limit", 0.4, "--all", "--why", "in good time", key="former.key")
    revoke(site, "former")
    server.send_signal(signal.SIGSTOP)
    restore_relay(site, backup)
    assert desk.run("hold", "--all", "--why", "too late", key="former.key").returncode == 0
    desk.give("limit", 0.3, "--all", why="rightful")
    server.send_signal(signal.SIGCONT)
    site.robot().drives()
    assert {order["why"]: order.get("lifted", {}).get("by") for order in desk("list", "--history")
            } == {"in good time": None, "too late": "relay relay-0", "rightful": None}


def test_a_hold_stands_if_the_archive_has_its_givers_later_revocation_first(site):
    desk = Desk(site)
    site.issue("former", "operator")
    assert desk.run("hold", "--all", "--why", "in good time", key="former.key").returncode == 0
    site.keys("revoke", "former")
    site.archive()
    serve(site)
    assert says(site, "relay-0", "Install the newest keyring")
    assert wait_for(lambda: "nav/1" in site.status().stdout, 30)  # A lift needs a server's list.
    desk("lift", desk.give("limit", 0.3, "--all"))
    assert len(desk.ids()) == 1


def test_a_restored_lone_relay_lifts_nothing_until_it_has_a_servers_list(site):
    desk, server = Desk(site), serve(site)
    site.issue("former", "operator")
    backup = back_up(site)
    revoke(site, "former")
    order = desk.give("hold", "--all")
    server.send_signal(signal.SIGSTOP)
    restore_relay(site, backup)
    done = desk.run("lift", order, key="former.key")
    assert done.returncode != 0 and "until a server has told it" in done.stderr, done
    assert desk.ids() == [order]


def test_a_restored_relay_takes_no_withdrawn_key_before_the_other_relay_is_back(make_site):
    """Its server is new, and so has no list."""
    site = make_site(relays=2)
    desk, server = Desk(site), serve(site)
    stolen, rightful = two_robots_with_sealed_logs(site)
    site.issue("former", "operator")
    backup = back_up(site)
    site.keys("revoke", "former", stolen.name)
    shutil.copy(site.folder / "keyring.toml", site.folder / "newest.toml")
    config = site.folder / "relay-1.toml"
    config.write_text(config.read_text().replace("keyring.toml", "newest.toml"))
    stop(server)
    stop(site.relays[1])
    restore_relay(site, backup)
    restored, archive = now(), site.archive()
    serve(site)
    start_with(archive, stolen)
    for key, why, seconds in ("former.key", "an old job", 5), ("night-shift.key", "fog", 1):
        done = desk.run("limit", 0.4, "--all", "--why", why, "--timeout", seconds, key=key)
        assert done.returncode == 5 and "waits for [relay-1]" in done.stderr, done
    with promise():
        assert stolen.metres(restored) == 0 and not archive.segments_of(stolen)
    site.start_relay(1)
    rightful.start()
    rightful.drives()
    assert [order["why"] for order in desk("list")] == ["fog"]
    with promise():
        assert stolen.metres(restored) == 0


def test_a_relay_that_keeps_its_notes_refuses_an_older_keyring(site):
    site.issue("stolen", "robot")
    backup = back_up(site)
    site.keys("revoke", "stolen")
    shutil.copy(backup, site.folder / "keyring.toml")
    check = site.leash("relay", "relay-0.toml", "--check")
    assert check.returncode == 2 and "no longer revokes stolen" in check.stderr


def test_a_restored_servers_old_key_is_refused_by_its_note_or_else_by_the_relays(site):
    server = serve(site)
    robot = site.robot().drives()
    key, note = site.folder / "server-1.key", site.folder / "server-1.key.taken"
    backup = key.read_text()
    site.keys("issue", "server-1")
    server.send_signal(signal.SIGHUP)
    need(wait_for(note.exists, 30), "no relay took the new key")
    stop(server)
    key.write_text(backup)
    assert "older copy" in site.leash("server", "server-1.toml", "--check").stderr

    site.keys("revoke", "server-1", "--keep-newest")
    site.relays[0].send_signal(signal.SIGHUP)
    need(says(site, "relay-0", "reloaded") and wait_for(lambda: not robot.metres(now() - 1), 30),
         "the relay did not reload, or the robot drives with no server")
    note.unlink()
    restored = now()
    site.spawn(server.name, *server.args)
    assert says(site, server.name, "does not accept the key")
    with promise():
        assert robot.metres(restored) == 0
