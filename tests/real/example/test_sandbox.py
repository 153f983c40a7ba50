"""`leash sandbox`, with a robot and a model of the test's own."""
import signal
import socket
import sys

import pytest

from rig import LEASH, ROOT, Kserve, free_port, get, isolate, run, slow, steady, wait_for

SANDBOX = ("sandbox", "--set", 'server.model.output.kind="velocities"',
           "--set", "server.model.output.step_ms=100")


@pytest.fixture
def site(make_site):
    return make_site(relays=0)


def start(site, *flags):
    name = f"sandbox-{len(site.started)}"
    process = site.spawn(name, LEASH, *SANDBOX, "box", *flags)
    assert wait_for(lambda: "--check" in site.said(name), 60), site.said(name)
    return process


def test_a_robot_drives_on_what_it_writes_and_nothing_outlives_it(site):
    address = f"127.0.0.1:{free_port()}"
    sandbox = start(site, "--pretend", "--robots", 2, "--address", address,
                    "--archive", f"127.0.0.1:{free_port()}",
                    "--model", Kserve(slow(0.03, steady(0.5))).url)
    robot = site.spawn("robot", sys.executable, "-B", ROOT / "examples/robot/drive.py",
                       "box/robot-2.toml", 1.5, 0)
    assert robot.wait(200) == 0 and "arrived" in site.said("robot")
    assert "is intact" in site.leash("log", "verify", "box/archive/robot-2").stdout
    assert "unfinished" not in site.leash("status", address).stdout
    page = site.said(sandbox.name).partition("live at http://")[2].partition("/")[0]
    assert get(page, "/", 60)[0] == 200
    orders = site.leash("order", "list", "--relay", address, "--key", "box/operator.key")
    assert orders.returncode == 0
    sandbox.send_signal(signal.SIGINT)
    assert sandbox.wait(60) == 0
    assert get(address, "/healthz")[0] == 0


def test_several_models_make_a_pod(site):
    urls = [Kserve(slow(0, steady(0.5))).url for _ in range(2)]
    start(site, "--address", f"127.0.0.1:{free_port()}", "--model", urls[0], "--model", urls[1])
    checked = site.leash("server", "box/server.toml", "--check")
    assert checked.returncode == 0 and all(f"gpu      {url}" in checked.stdout for url in urls)


def test_flags_rewrite_a_config_until_it_is_edited(site):
    def run(*flags):
        sandbox = start(site, "--address", f"127.0.0.1:{free_port()}",
                        "--model", Kserve(steady(0.5)).url, *flags)
        sandbox.terminate()
        assert sandbox.wait(60) == 0
        return [(site.folder / "box" / name).read_text()
                for name in ("robot-1.toml", "robot-2.toml", "robot-1.key")]

    first, _, key = run("--robots", 2)
    assert "pretend" not in first
    site.write("box/robot-1.toml", edited := first + "limits.max_speed = 0.3\n")
    first, second, same_key = run("--set", "robot.log.keep_days = 2")
    assert (first, same_key) == (edited, key) and "keep_days =  2" in second
    assert "You have edited box/robot-1.toml" in site.said("sandbox-1")


def test_a_second_run_leaves_the_running_ones_configs(site):
    model = Kserve(steady(0.5)).url
    address = f"127.0.0.1:{free_port()}"
    start(site, "--address", address, "--model", model, "--set", "robot.limits.max_speed=0.3")
    second = site.leash(*SANDBOX, "box", "--address", address, "--model", model)
    assert "max_speed = 0.3" in (site.folder / "box/robot-1.toml").read_text()
    assert second.returncode == 2 and "already runs in box" in second.stderr


def test_a_run_that_is_refused_writes_no_config(site):
    with socket.create_server(("127.0.0.1", free_port())) as taken:
        for flag, value, why in (("--address", "%s:%d" % taken.getsockname(), "another port"),
                                 ("--set", "server.slots=-1", "slots")):
            refused = site.leash(*SANDBOX, "box", flag, value)
            assert refused.returncode == 2 and why in refused.stderr
            assert not list((site.folder / "box").glob("r*.toml"))


def test_nor_does_a_taken_port_of_any_node_or_a_wrong_setting_of_a_robot_change_one(site):
    def configs():
        return {file: file.read_text() for file in (site.folder / "box").glob("*.toml")}

    address = f"127.0.0.1:{free_port()}"
    flags = "--address", address, "--model", Kserve(slow(0.03, steady(0.5))).url
    for setting in 'keeper.serial="/dev/null"', "limits.max_speed=0.3":
        sandbox = start(site, *flags, "--set", f"robot.{setting}")
        sandbox.terminate()
        assert sandbox.wait(60) == 0
    before = configs()
    with (socket.create_server(("127.0.0.1", free_port())) as tcp,
          socket.socket(type=socket.SOCK_DGRAM) as udp):
        udp.bind(("127.0.0.1", free_port()))
        for flag, value, why in (("--archive", "%s:%d" % tcp.getsockname(), "with --archive"),
                                 ("--archive", address, "with --archive"),
                                 ("--set", 'server.http="%s:%d"' % tcp.getsockname(), "in use"),
                                 ("--set", 'relay.listen="%s:%d"' % udp.getsockname(), "in use"),
                                 ("--set", "robot.limits.max_sped=0.3", "max_sped"),
                                 ("--set", "robot.keeper.baud=-1", "baud"),
                                 ("--set", "robot.ros.domain_id=-1", "domain_id")):
            refused = site.spawn(name := f"refused-{len(site.started)}", LEASH, *SANDBOX, "box",
                                 *flags, flag, value)
            assert refused.wait(30) == 2 and why in site.said(name)
            assert configs() == before
    start(site, *flags, "--set", "robot.ros.domain_id=7",
          "--set", "robot.limits.base_timeout_ms=40")


def test_under_nohup_it_outlasts_a_hang_up_and_its_configs_take_the_manuals_tables(site):
    address = f"127.0.0.1:{free_port()}"
    sandbox = site.spawn("sandbox", "nohup", LEASH, *SANDBOX, "box", "--address", address,
                         "--model", Kserve(steady(0.5)).url)
    assert wait_for(lambda: "--check" in site.said("sandbox"), 60)
    sandbox.send_signal(signal.SIGHUP)
    assert not wait_for(lambda: sandbox.poll() is not None, 1)
    assert wait_for(lambda: get(address, "/healthz")[0] == 200, 20)
    assert "[log]\n" in (site.folder / "box/robot-1.toml").read_text()
    assert f"leash status {address}\n" in site.said("sandbox")


def test_a_name_that_means_loopback_only_here_is_refused(make_site):
    isolate(mounts=True)
    site = make_site(relays=0)
    run("mount", "--bind", site.write("hosts", "127.0.1.1 gpu-box\n"), "/etc/hosts")
    sandbox = site.spawn("sandbox", LEASH, *SANDBOX, "box", "--address", f"gpu-box:{free_port()}",
                         "--model", Kserve(steady(0.5)).url)
    assert sandbox.wait(20) == 2 and "loopback" in site.said("sandbox")
    assert not (site.folder / "box").exists()


def test_bad_input_is_refused_with_its_mend(site):
    def refusal(*words):
        done = site.leash(*SANDBOX, *words, "--address", f"127.0.0.1:{taken.getsockname()[1]}",
                          "--model", Kserve(steady(0.5)).url)
        assert done.returncode == 2
        return done.stderr

    taken = socket.create_server(("127.0.0.1", free_port()))
    before = set(site.folder.iterdir())
    assert "holds other files" in refusal(".")
    assert "like robot.limits" in refusal("box", "--set", "slots=2")
    assert set(site.folder.iterdir()) == before
    assert "server.toml:" in refusal("box", "--set", "server.slotz=2")
    assert "--address" in refusal("box")
    assert "model.output.kind" in site.leash("sandbox", "box").stderr
