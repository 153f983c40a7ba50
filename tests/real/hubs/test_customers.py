"""Hubs serve customers from the files that one command writes, and keep them apart."""
import random
import re
import shutil
import signal
import time
import zlib

import numpy as np
import pytest

from rig import NUMBERED, ROOT, SMALL, Kserve, need, now, run, steady, wait_for
from rig.estate import Estate
from rig.verdicts import promise


def by_number(inputs):
    """Robot N is told to drive at N tenths of a m/s."""
    time.sleep(0.03)
    return {"actions": steady(0.1 * float(inputs["observation/state"].flat[5]))}


@pytest.fixture
def estate(make_site):
    estate = Estate(make_site(relays=0))
    estate.serve(Kserve(by_number).url, SMALL + NUMBERED)
    return estate


def says(estate, hub, pattern):
    return wait_for(lambda: re.search(pattern, estate.site.said(f"hub-{hub}")), 30)


def test_namesakes_get_their_own_plans_and_folders_in_the_archive(estate):
    estate.site.dialled = estate.addresses
    archive = estate.site.archive(keyring="estate.toml")
    for site in "c1", "c2":
        estate.customer(site, "tray")
    robots = [estate.robot(f"{site}/tray", archive.line, hubs=[0]) for site in ("c1", "c2")]
    for robot in robots:
        robot.drives()
    for robot in robots:
        assert robot.exit() == 0
        assert max(tick[1] for tick in robot.ticks()) == pytest.approx(0.1 * robot.number, abs=0.01)
        assert wait_for(lambda robot=robot: archive.segments_of(robot), 30), archive.said()
        shown = estate.site.leash("log", "show", archive.log_of(robot)).stdout
        assert [name in shown for name in ("c1/tray", "c2/tray")] == \
               [name == robot.name for name in ("c1/tray", "c2/tray")]
    secrets = (estate.folder / "estate.toml").read_text().split("secrets = [")[1].split('"')[1]
    assert not any(secrets.encode() in file.read_bytes()
                   for file in (estate.folder / "c1").rglob("*") if file.is_file())


def test_a_key_that_is_edited_to_another_sites_name_opens_nothing(estate):
    estate.site.dialled = estate.addresses
    archive = estate.site.archive(keyring="estate.toml")
    estate.customer("c1", "tray")
    estate.customer("c2", "tray")
    rightful = estate.robot("c2/tray").drives()
    key = estate.folder / "c1/tray.key"
    key.write_text(key.read_text().replace("c1/tray", "c2/tray"))
    poser = estate.robot("c1/tray", archive.line)
    assert wait_for(lambda: "does not accept the key" in poser.said(), 40)
    poser.exit()
    assert wait_for(lambda: "refused c2/tray" in archive.said(), 30)
    with promise():
        assert poser.metres() == 0
    assert not (archive.folder / "c2").exists()
    rightful.drives()


def test_a_customers_operator_neither_holds_nor_sees_another_site(estate):
    estate.customer("c1", "tray")
    estate.customer("c2", "hidden")
    robot = estate.robot("c2/hidden").drives()
    done = estate.site.leash("order", "hold", "--all", "--why", "drill", "--wait", "--timeout", 2,
                             "--key", "c1/operator.key", "--relay", ",".join(estate.addresses))
    assert "hidden" not in done.stdout + done.stderr
    robot.drives()


def test_a_revocation_reaches_a_hub_that_was_down_and_outlasts_restarts_and_a_restore(estate):
    estate.customer("c1", "stolen", "tray")
    estate.customer("c2", "tray")
    shutil.copytree(estate.folder / "hub-1", estate.folder / "backup")
    stolen, tray, other = (estate.robot(name, hubs=[1]).drives()
                           for name in ("c1/stolen", "c1/tray", "c2/tray"))
    estate.kill(1)
    assert "1 of 2 hubs" in estate.keys("revoke", "c1/stolen")
    need(wait_for((estate.folder / "hub-0/estate.toml.withdrawn").exists, 10), "no note")
    estate.kill(0)
    shutil.rmtree(estate.folder / "hub-1")
    shutil.copytree(estate.folder / "backup", estate.folder / "hub-1")
    restored = now()
    estate.start(1)
    assert says(estate, 1, "refused robot c1/tray .* has yet to hear from another")
    estate.start(0)
    tray.drives()
    assert says(estate, 1, "refused robot c1/stolen .* the estate revokes")
    assert stolen.metres(restored + 1) == 0

    assert "2 of 2 hubs" in estate.keys("revoke", "c1/")
    revoked = now()
    assert says(estate, 1, "refused robot c1/tray .* the estate revokes")
    other.drives()
    assert tray.metres(revoked + 1) == 0


def test_a_revocation_that_reaches_no_hub_says_so(estate):
    estate.customer("c1", "tray")
    estate.kill(0)
    estate.kill(1)
    done = estate.site.leash("keys", "revoke", "estate.toml", "c1/operator")
    assert done.returncode == 2 and "STILL WORK" in done.stderr
    estate.start(0)
    assert "1 of 2 hubs" in estate.keys("estate")


def test_a_stolen_secret_is_replaced_with_no_visit_to_a_robot(estate):
    estate.customer("c1", "tray", "asleep")
    robot = estate.robot("c1/tray").drives()
    shutil.copy(estate.folder / "estate.toml", estate.folder / "stolen.toml")
    keys = (estate.folder / "c1/tray.key").read_text()
    estate.keys("rotate")
    for i, hub in enumerate(estate.hubs):
        estate.install(i)
        hub.send_signal(signal.SIGHUP)
        need(wait_for(lambda i=i: "reloaded" in estate.site.said(f"hub-{i}"), 30), "no reload")
    assert "2 of 2 hubs" in estate.keys("retire")
    assert wait_for((estate.folder / "c1/tray.key.spare").exists, 30)
    robot.drives()
    estate.robot("c1/asleep").drives()
    assert (estate.folder / "c1/tray.key").read_text() == keys

    # The thief puts a hub where the true ones were, and the robot restarts.
    assert robot.exit() == 0
    estate.kill(0)
    estate.kill(1)
    for note in (estate.folder / "hub-0").glob("estate.toml.*"):
        note.unlink()
    shutil.copy(estate.folder / "stolen.toml", estate.folder / "hub-0/estate.toml")
    with open(estate.folder / "hub-0/hub.toml", "a") as config:
        config.write('catch_up = "alone"\n')
    estate.start(0)
    restarted = now()
    robot.start()
    newest = (estate.folder / "estate.toml").read_text().split()[-2]
    assert says(estate, 0, f"refused robot c1/tray .* comes from secret {newest}")
    with promise():
        assert robot.metres(restarted) == 0


def test_bad_names_change_nothing(estate):
    estate.customer("c1", "tray")
    before = (estate.folder / "estate.toml").read_text()
    for words, why in [(("customer", "c1", "tug"), "is taken"),
                       (("customer", "../c2", "tug"), "a site's name"),
                       (("customer", "c2", "../tug"), "SITE/NAME"),
                       (("customer", "c2", "operator"), "no robot may be named"),
                       (("issue", "c7/tug", "--role", "robot"), "no customer's site"),
                       (("issue", "tug", "--role", "robot"), "SITE/ROBOT"),
                       (("issue", "c1/gpu", "--role", "server"), "hubs' own keyring"),
                       (("revoke", "c1"), "write c1/"),
                       (("revoke", "c7/"), "has issued no key")]:
        done = estate.site.leash("keys", words[0], "estate.toml", *words[1:])
        assert done.returncode == 2 and why in done.stderr, words
    assert (estate.folder / "estate.toml").read_text() == before
    estate.keys("issue", "c1/tug", "--role", "robot")
    assert (estate.folder / "c1/tug.key").exists()


def test_a_pattern_may_begin_with_a_byte_order_mark(estate):
    pattern = estate.folder / "pattern.toml"
    pattern.write_text(pattern.read_text(), encoding="utf-8-sig", newline="\r\n")
    estate.customer("c1", "tray")
    estate.robot("c1/tray").drives()


def test_a_revocation_is_confirmed_only_once_a_hub_has_saved_it(make_site):
    site = make_site(relays=0, prefix=("env", "LD_PRELOAD=./slow_card.so"))
    run("gcc", "-shared", "-fPIC", ROOT / "tests/real/restraints/slow_card.c", "-o", "slow_card.so",
        cwd=site.folder)
    estate = Estate(site)
    site.prefix = ()
    estate.serve(Kserve(by_number).url, SMALL + NUMBERED)
    estate.customer("c1", "stolen", "tray")
    stolen, tray = (estate.robot(name).drives() for name in ("c1/stolen", "c1/tray"))
    site.write("failed", "")
    unsaved = site.leash("keys", "revoke", "estate.toml", "c1/stolen")
    assert unsaved.returncode == 2 and "no hub has saved" in unsaved.stderr
    (site.folder / "failed").unlink()
    estate.keys("estate")
    site.write("failed", "")
    for act in estate.kill, estate.start:
        for hub in 0, 1:
            act(hub)
    restarted = now() + 1  # Its last lease and its stop are over.
    tray.drives(1, 60)
    assert says(estate, 0, "refused robot c1/stolen")
    with promise():
        assert stolen.metres(restarted) == 0


def test_the_error_of_a_lone_gpus_batch_quotes_no_customer_to_another(make_site):
    mixed, failing = [], False

    def policy(inputs):
        tasks = next(each for each in inputs.values() if isinstance(each, list))
        states = inputs["observation/state"].reshape(len(tasks), -1)
        mixed.append(len(set(tasks)) > 1)
        time.sleep(0.08)
        if failing and (len(tasks) > 1 or random.random() < 0.3):
            return 503, f"no room for {tasks}"
        return {"actions": np.stack([steady(0.3 + zlib.crc32(task + state.tobytes()) % 1000 / 2500)
                                     for task, state in zip(tasks, states)])}

    def tells_of_a_batch():
        said = estate.site.leash("status", estate.addresses[0], "--all",
                                 "--key", "c1/operator.key").stdout
        with promise():
            assert "secret" not in said
        return "failed on a batch" in said

    estate = Estate(make_site(relays=0), zones=1)
    estate.serve(Kserve(policy).url, SMALL + "max_batch = 8\n", slots=1)
    for customer in "c1", "c2":
        estate.customer(customer, "tray", "tug")
        for name in "tray", "tug":
            robot = estate.robot(f"{customer}/{name}", hubs=[0]).drives()
            if customer == "c2":
                robot.do("robot.set_task('a secret errand')")
    # The server soon ceases to batch, and a lone row's error can replace the batch's unseen.
    for _ in range(3):
        failing, was = False, sum(mixed)
        need(wait_for(lambda: sum(mixed) > was + 40, 60), "the customers' frames shared no calls")
        failing = True
        if has_told := wait_for(tells_of_a_batch, 40):
            break
    need(has_told, "no failed batch reached c1's status")
