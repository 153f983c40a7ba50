"""A robot's connection to brokers that are bridged, old, stalled or partly out of reach."""
import contextlib
import signal
import socket
import ssl
import threading
from pathlib import Path

import pytest

from rig import ROOT, Kserve, free_port, isolate, nft, run, slow, steady, wait_for
from rig.vda5050 import PATIENCE_S, FleetManager, line


def says(manager, state):
    return manager.hears("connection", lambda said: said["connectionState"] == state)


def test_a_retained_order_that_comes_late_is_not_driven(site):
    """A bridge publishes it so, once its link is up."""
    site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
    manager = FleetManager(site)
    robot = site.robot(task="", rest=manager.table())
    manager.locates()
    manager.publish("order", line("old", [0, 9]) | {"timestamp": "2026-01-01T00:00:00.00Z"}, True)
    assert not manager.state(lambda state: state["orderId"] or "retained" in str(state))["orderId"]
    manager.publish("order", line("new", [0, 9]), retain=True)
    robot.drives()


def test_an_old_order_whose_flag_a_bridge_has_cleared_is_not_driven(site):
    site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
    manager = FleetManager(site)
    robot = site.robot(task="", rest=manager.table())
    manager.locates()
    manager.publish("order", line("old", [0, 9]) | {"timestamp": "2020-01-01T00:00:00.00Z"})
    assert not manager.state(lambda state: state["orderId"] or "clock" in str(state))["orderId"]
    manager.publish("order", line("new", [0, 9]))
    robot.drives()


@pytest.mark.parametrize("qos, more", [(1, ""), (0, "queue_qos0_messages true\n")])
def test_a_pause_waits_at_the_broker_for_a_robot_that_is_cut_off(make_site, qos, more):
    isolate()
    site = make_site()
    site.server(Kserve(slow(0.03, steady(0.8))).url, slots=2)
    manager = FleetManager(site, more=more + "listener 1883 127.0.0.1\n")
    robot = site.robot(task="", rest=manager.table(
        broker="mqtt://127.0.0.1", ca_file=None, certificate_file=None, key_file=None))
    manager.locates()
    manager.assign(line("a", [0, 900]))
    robot.drives()
    nft("table ip off { chain in { type filter hook input priority 0; "
        "tcp dport 1883 tcp flags & rst == 0 reject with tcp reset; "
        "tcp sport 1883 tcp flags & rst == 0 reject with tcp reset; }; }")
    manager.publish("order", {})  # So that the broker finds the connection broken.
    says(manager, "CONNECTIONBROKEN")
    manager.publish("instantActions", {"actions": [
        {"actionType": "startPause", "actionId": "p", "blockingType": "HARD"}]}, qos=qos)
    nft("delete table ip off")
    assert manager.state(lambda state: "FINISHED" in str(state["actionStates"]))["paused"]
    assert robot.do("v") == 0


def test_an_earlier_connections_will_is_answered(site):
    manager = FleetManager(site)
    robot = site.robot(task="", rest=manager.table())
    manager.locates()
    robot.kill()
    will = says(manager, "CONNECTIONBROKEN")
    robot.start(task="")
    says(manager, "ONLINE")
    known = len(manager.heard("connection"))
    manager.publish("connection", will, retain=True)
    assert wait_for(lambda: len(manager.heard("connection")) > known, PATIENCE_S)
    says(manager, "ONLINE")


def test_an_exit_while_the_broker_stalls_is_no_death(site):
    manager = FleetManager(site)
    robot = site.robot(task="", rest=manager.table())
    manager.locates()
    manager.broker.send_signal(signal.SIGSTOP)
    assert robot.exit() == 0
    manager.broker.send_signal(signal.SIGCONT)
    assert wait_for(lambda: site.said("broker").count("leash-robot-1") > 1, PATIENCE_S)
    manager.publish("order", {})  # Whatever the broker has sent is heard before this returns.
    assert manager.heard("connection")[-1]["connectionState"] == "OFFLINE"


def test_a_broker_with_no_mqtt_5_serves_too(site):
    def serve(port):
        with contextlib.suppress(OSError):
            while True:
                link = port.accept()[0]
                if b"MQTT\x04" not in link.recv(4096):
                    link.sendall(b"\x20\x02\x00\x01")
                    link.close()
                    continue
                link.sendall(b"\x20\x02\x00\x00")
                reader = link.makefile("rb")
                while (head := reader.read(2))[:1] == b"\x82":
                    body = reader.read(head[1])
                    count = body.count(b"uagv")
                    link.sendall(bytes([0x90, 2 + count]) + body[:2] + bytes(count))
                reader.read()

    manager = FleetManager(site)
    with socket.create_server(("127.0.0.1", free_port())) as port:
        table = manager.table(broker="mqtts://%s:%d" % port.getsockname())
        threading.Thread(target=serve, args=[secured(site, port)], daemon=True).start()
        robot = site.robot(task="", rest=table)
        assert wait_for(lambda: "has no MQTT 5" in robot.said(), PATIENCE_S), robot.said()


def secured(site, port, on_name=None):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(site.folder / "broker.crt", site.folder / "broker.key")
    tls.sni_callback = on_name
    return tls.wrap_socket(port, server_side=True)


def test_a_silent_address_hides_no_other_and_the_broker_is_asked_for_by_name(make_site):
    isolate(mounts=True)
    site = make_site()
    hosts = "".join(f"127.0.0.{last} broker.test\n" for last in (2, 3))
    run("mount", "--bind", site.write("hosts", hosts), "/etc/hosts")
    run("mount", "--bind", site.write("nsswitch", "hosts: files\npasswd: files\ngroup: files\n"),
        "/etc/nsswitch.conf")
    nft("table ip off { chain in { type filter hook input priority 0; "
        "ip daddr 127.0.0.2 drop; }; }")
    manager, names = FleetManager(site), []
    with secured(site, socket.create_server(("127.0.0.3", 8883)),
                 lambda _, name, __: names.append(name)) as port:
        site.robot(task="", prefix=["env", "RESOLV_MULTI=on"],
                   rest=manager.table(broker="mqtts://broker.test"))
        port.settimeout(PATIENCE_S)
        while not names:
            with contextlib.suppress(ssl.SSLError, ConnectionError):
                port.accept()
    assert names == ["broker.test"]


def test_a_hung_handshake_takes_no_processor_time(site):
    run("gcc", "-shared", "-fPIC", ROOT / "tests/real/vda5050/wants_write.c", "-o", "wants.so",
        cwd=site.folder)
    with socket.create_server(("127.0.0.1", free_port())) as hung:
        table = FleetManager(site).table(broker="mqtts://%s:%d" % hung.getsockname())
        robot = site.robot(task="", prefix=["env", "LD_PRELOAD=./wants.so"], rest=table)
        assert wait_for(lambda: len(robot.ticks()) > 75, PATIENCE_S)
        threads = Path(f"/proc/{robot.do('os.getpid()')}/task").glob("*/stat")
        stat, = (text.split() for text in map(Path.read_text, threads) if "(leash-mqtt)" in text)
        assert int(stat[13]) + int(stat[14]) < 20  # Hundredths of a second.
