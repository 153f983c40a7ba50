"""A hub that goes by an earlier list of voters steers no customer."""
import shutil
import signal

from rig import LEASH, Kserve, now, slow, steady, wait_for
from rig.estate import Estate
from rig.verdicts import promise


def flags_for(estate, voters):
    return [word for hub in voters for word in ("--hub", estate.addresses[hub])]


def elect(estate, voters, restarted):
    estate.keys("estate", *flags_for(estate, voters))
    for hub in restarted:
        estate.kill(hub)
    for hub in restarted:
        estate.install(hub)
        estate.start(hub)


def hold(estate, hub):
    done = estate.site.leash("order", "hold", "--all", "--why", "spill", "--timeout", 30,
                             "--key", "c1/operator.key", "--relay", estate.addresses[hub])
    assert done.returncode == 0, done.stderr


def back_up(estate, hubs):
    for hub in hubs:
        shutil.copytree(estate.folder / f"hub-{hub}", estate.folder / f"backup-{hub}")


def restore(estate, hubs):
    for hub in hubs:
        estate.kill(hub)
        shutil.rmtree(estate.folder / f"hub-{hub}")
        shutil.copytree(estate.folder / f"backup-{hub}", estate.folder / f"hub-{hub}")
    for hub in hubs:
        estate.start(hub)


def check_is_refused(estate, robot, hubs):
    started = now()
    robot.start()
    assert wait_for(lambda: any("list of hubs has changed" in estate.site.said(f"hub-{hub}")
                                for hub in hubs), 30)
    refused = now()
    assert wait_for(lambda: len(robot.ticks(refused)) > 150, 30)
    with promise():
        assert robot.metres(started) == 0


def test_a_hub_that_runs_on_through_a_change_of_voters_steers_nobody(make_site):
    estate = Estate(make_site(relays=0), hubs=3, zones=1, voters=[0, 1])
    refused = estate.site.leash("keys", "estate", "estate.toml", *flags_for(estate, [2]))
    assert refused.returncode == 2 and "keep at least half" in refused.stderr
    estate.start(2)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray")
    robot = estate.robot("c1/tray", hubs=[1]).drives()
    robot.exit()
    elect(estate, [0, 2], [0, 2])
    hold(estate, 0)
    for hub in 0, 2:
        estate.hubs[hub].send_signal(signal.SIGSTOP)
    check_is_refused(estate, robot, [1])


def test_hubs_restored_from_before_a_change_of_voters_learn_of_it_from_a_server(make_site):
    first, later = [0, 3], [1, 2, 4, 5]
    estate = Estate(make_site(relays=0), hubs=6, zones=3, voters=first)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray")
    robot = estate.robot("c1/tray", hubs=first).drives()
    robot.exit()
    back_up(estate, first)
    estate.kill(3)
    elect(estate, [0, *later], [0, *later])
    estate.customer("c2", "cart")
    estate.robot("c2/cart", hubs=[0]).drives().exit()  # So the zone's server has met new hubs.
    hold(estate, 0)
    for hub in later:
        estate.hubs[hub].send_signal(signal.SIGSTOP)
    restore(estate, first)  # Even the retired one.
    check_is_refused(estate, robot, first)


def test_no_restore_of_the_hubs_in_service_makes_an_earlier_list_whole(make_site):
    """No node in reach knows of the change, so the first two hubs together would steer."""
    site = make_site(relays=0)
    first, later = [0, 3], [1, 2, 4, 5]
    estate = Estate(site, hubs=6, zones=3, voters=first)
    estate.serve(Kserve(slow(0.03, steady(0.5))).url)
    estate.customer("c1", "tray")
    robot = estate.robot("c1/tray").drives()
    robot.exit()
    back_up(estate, first)

    # The operator keeps as many hubs as Leash allows.
    if site.leash("keys", "estate", "estate.toml", *flags_for(estate, first + later),
                  "--force").returncode != 0:
        estate.keys("estate", *flags_for(estate, [0, *later]))
    for hub in first + later:
        estate.kill(hub)
        estate.install(hub)
    in_service = [hub for hub in first + later
                  if site.leash("relay", f"hub-{hub}/hub.toml", "--check").returncode == 0]
    for hub in in_service:
        estate.start(hub)
    hold(estate, 0)

    for hub in later:
        estate.kill(hub)
    server = next(each for each in site.started if each.name == "gpu-0")
    server.kill()
    server.wait()
    for note in site.folder.glob("gpu-0.key.*"):
        note.unlink()
    restore(estate, [hub for hub in first if hub in in_service])
    site.spawn("gpu-0", LEASH, "server", "gpu-0.toml")
    restored = now()
    robot.start()
    assert wait_for(lambda: len(robot.ticks(restored)) > 300, 60)
    with promise():
        assert robot.metres(restored) == 0

    # Every hub has been down, and they need no more than the newest list to steer again.
    estate.kill(0)
    estate.install(0)
    for hub in in_service:
        estate.start(hub)
    estate.customer("c2", "cart")
    estate.robot("c2/cart").drives()
    with promise():
        assert robot.metres(restored) == 0
