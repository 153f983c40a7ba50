"""Robots with two interfaces, and nodes behind middles that translate or drop their packets."""
import os
import re
import signal
import time
from pathlib import Path

import pytest

from rig import Kserve, isolate, need, nft, now, run, slow, steady, wait_for
from rig.archive import Archive
from rig.network import new_network
from rig.stalls import Stalls

# A comment of 24 kB makes each frame some twenty packets.
LARGE_FRAMES = r"jpeg = jpeg[:2] + b'\xff\xfe\x5d\xc2' + b'x' * 24000 + jpeg[2:]"
BOTH = 'interfaces = ["wifi", "cell"]'
IPV4 = {"relay": "10.200.9.1", "wifi": "10.200.1.{}/24", "cell": "10.200.2.{}/24"}
IPV6 = {"relay": "fd00:9::1", "wifi": "fd00:1::{}/64", "cell": "fd00:2::{}/64"}


class Vehicle:
    """A network namespace that reaches the site by two interfaces. Its routes prefer the first."""

    def __init__(self, make_site, addresses=IPV4, interfaces=("wifi", "cell")):
        isolate()
        self.addresses, relay = addresses, addresses["relay"]
        self.at_once = ["nodad"] if ":" in relay else []
        run("ip", "address", "add", relay, "dev", "lo", *self.at_once)
        self.site = make_site(host=f"[{relay}]" if ":" in relay else relay)
        self.site.server(Kserve(slow(0.05, steady(0.5))).url, slots=4)
        self.holder, self.there = new_network(self.site, "vehicle")
        for name in "all", "default":
            run(*self.there, "tee", f"/proc/sys/net/ipv4/conf/{name}/rp_filter", input="2")
        for name in interfaces:
            self.plug(name)

    def plug(self, name):
        run("ip", "link", "add", name, "type", "veth", "peer", "name", name, "netns",
            self.holder.pid)
        near, far = (self.addresses[name].format(host) for host in (1, 2))
        for prefix, address in ([], near), (self.there, far):
            run(*prefix, "ip", "address", "add", address, "dev", name, *self.at_once)
            run(*prefix, "ip", "link", "set", name, "up")
        run(*self.there, "ip", "route", "add", self.addresses["relay"], "via", near.split("/")[0],
            "metric", 10 if name == "wifi" else 20)

    def robot(self):
        return self.site.robot(prefix=self.there, setup=LARGE_FRAMES, top=BOTH).drives(1)


def silence(interface):
    """It keeps its carrier and its routes, and any other interface is mended."""
    nft(f"""flush ruleset
            table inet air {{
              chain in {{ type filter hook input priority 0
                          iifname {interface} meta l4proto udp drop; }}
              chain out {{ type filter hook output priority 0
                           oifname {interface} meta l4proto udp drop; }}
            }}""")


def bytes_from(interface):
    lines = Path("/proc/self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == f"{interface}:")


def carries_frames(interface):
    other = {"wifi": "cell", "cell": "wifi"}[interface]
    before = bytes_from(interface) - bytes_from(other)
    time.sleep(0.7)
    return bytes_from(interface) - bytes_from(other) - before > 20_000


def worst_times(robot, start, end):
    """The longest time with no unexpired plan, and the longest from a frame to its plan."""
    plans = [(event[0], event[3]) for event in robot.events("answer", start - 1, end)]
    arrivals = [came for came, _ in plans[1:]] + [end]
    gap = max(0, *(came - captured - 0.5 for (_, captured), came in zip(plans, arrivals)))
    return gap, max(came - captured for came, captured in plans)


@pytest.mark.parametrize("addresses", [IPV4, IPV6], ids=["IPv4", "IPv6"])
def test_a_silent_interface_lengthens_the_gap_between_plans_by_150_ms_at_most(make_site, addresses):
    vehicle = Vehicle(make_site, addresses)
    robot, stalls = vehicle.robot(), Stalls()
    for _ in range(3):
        silence("none")
        need(wait_for(lambda: carries_frames("wifi"), 30), "frames do not go by the first")
        began = now()
        time.sleep(1.5)
        failed = now()
        silence("wifi")
        time.sleep(1.5)
        ended = now()
        robot.drives()
        usual, worst = worst_times(robot, began, failed), worst_times(robot, began, ended)
        print(f"the longest gap and delay were {usual}, and then {worst}")
        grown = max(after - before for before, after in zip(usual, worst))
        assert grown <= 0.15 or stalls.any(began, ended)
    assert wait_for(lambda: carries_frames("cell"), 10)
    robot.exit()
    assert len({row["epoch"] for row in robot.logged()}) == 1 or stalls.any(0, now())


def test_an_interface_may_come_late_and_be_made_anew(make_site):
    vehicle = Vehicle(make_site, interfaces=["cell"])
    robot = vehicle.robot()
    assert wait_for(lambda: "by wifi" in robot.said(), 30)
    assert wait_for(lambda: "radio_down" in vehicle.site.status("--json").stdout, 30)
    vehicle.plug("wifi")
    assert wait_for(lambda: carries_frames("wifi"), 30)
    assert wait_for(lambda: "radio_down" not in vehicle.site.status("--json").stdout, 30)
    run("ip", "link", "delete", "wifi")
    robot.drives(1)
    vehicle.plug("wifi")
    assert wait_for(lambda: carries_frames("wifi"), 30)


def test_one_interface_may_have_only_ipv4_and_the_other_only_ipv6(make_site):
    isolate(mounts=True)
    vehicle = Vehicle(make_site, interfaces=["wifi"])
    site = vehicle.site
    vehicle.addresses, vehicle.at_once = IPV6, ["nodad"]
    run("ip", "address", "add", IPV6["relay"], "dev", "lo", "nodad")
    vehicle.plug("cell")
    run("sysctl", "-w", "net.ipv4.conf.cell.arp_ignore=8")
    hosts = "".join(f"{addresses['relay']} relay.test\n" for addresses in (IPV4, IPV6))
    run("mount", "--bind", site.write("hosts", hosts), "/etc/hosts")
    site.relays[0].kill()
    site.relays[0].wait()
    site.dialled = [site.addresses[0].replace(IPV4["relay"], "relay.test")]
    site.write("relay-0.toml", 'name = "relay-0"\nkeyring = "keyring.toml"\n'
                               f'address = "{site.dialled[0]}"\nhttp = "{site.addresses[0]}"\n')
    site.start_relay()
    robot, stalls = vehicle.robot(), Stalls()
    assert wait_for(lambda: carries_frames("wifi") and bytes_from("cell") > 40_000, 30)
    began, moves = now(), robot.said().count("attached to")
    for silent, other in ("wifi", "cell"), ("cell", "wifi"):
        silence(silent)
        assert wait_for(lambda: carries_frames(other), 30)
        robot.drives()
    assert robot.said().count("attached to") == moves or stalls.any(began, now())


def archive_for(vehicle):
    vehicle.site.issue("robot-1", "robot")
    return Archive(vehicle.site, "", host=vehicle.addresses["relay"])


@pytest.mark.parametrize("dropped", ["iifname wifi", "iifname { wifi, cell } ip dscp != cs0"],
                         ids=["first radio", "marks"])
def test_a_log_reaches_the_archive_by_the_way_that_frames_take(make_site, dropped):
    vehicle = Vehicle(make_site)
    archive = archive_for(vehicle)
    nft(f"table inet air {{ chain in {{ type filter hook input priority 0; {dropped} drop; }}; }}")
    robot = vehicle.site.robot(prefix=vehicle.there, top=BOTH, log=archive.line).drives()
    assert wait_for(lambda: archive.segments_of(robot), 60)


def test_a_backlog_waits_for_frames_on_a_thin_line_though_the_robot_keeps_no_clips(make_site):
    vehicle = Vehicle(make_site, interfaces=["wifi"])
    site, archive = vehicle.site, archive_for(vehicle)
    run(*vehicle.there, "tc", "qdisc", "add", "dev", "wifi", "root", "tbf", "rate", "2mbit",
        "burst", 3000, "latency", "300ms")
    robot = site.robot(prefix=vehicle.there, setup=LARGE_FRAMES).drives()
    for _ in range(3):
        robot.exit()
        robot.start(setup=LARGE_FRAMES, prefix=vehicle.there)
        robot.drives()
    robot.exit()
    archive.kill()
    site.robot_config(robot.name, log=archive.line + "\nclips_mb = 0")
    robot.start(setup=LARGE_FRAMES, prefix=vehicle.there)
    robot.drives(1)
    archive.start()
    assert wait_for(lambda: any("~open" in path.name for path in archive.segments_of(robot)), 60)
    assert len(archive.segments_of(robot)) == 2
    robot.drives().do("robot.set_instruction('')")
    assert wait_for(lambda: len(archive.segments_of(robot)) == 5, 90)


def test_status_names_a_radio_that_hears_but_cannot_send(make_site):
    vehicle = Vehicle(make_site)
    robot = vehicle.robot()
    need(wait_for(lambda: bytes_from("cell") > 40_000, 30), "no frame goes by the second")
    nft("""table inet air { chain in { type filter hook input priority 0
                                       iifname cell meta l4proto udp drop; }; }""")
    assert wait_for(lambda: "radio_down" in vehicle.site.status("--json").stdout, 30)
    robot.drives()
    silence("none")
    assert wait_for(lambda: "radio_down" not in vehicle.site.status("--json").stdout, 30)


def test_a_robot_drives_behind_a_strict_rp_filter_and_names_it(make_site):
    vehicle = Vehicle(make_site)
    for name in "all", "cell":
        run(*vehicle.there, "tee", f"/proc/sys/net/ipv4/conf/{name}/rp_filter", input="1")
    robot = vehicle.robot()
    assert wait_for(lambda: re.search("by cell.*rp_filter", robot.said()), 30)


def test_both_sessions_take_a_new_key_and_end_with_its_revocation(make_site):
    vehicle = Vehicle(make_site)
    site, robot = vehicle.site, vehicle.robot()

    def revoke(*flags):
        site.keys("revoke", robot.name, *flags)
        site.relays[0].send_signal(signal.SIGHUP)

    site.keys("issue", robot.name)
    robot.do("robot.reload_key()")
    assert wait_for(lambda: "epoch 2" in robot.said(), 30)
    revoke("--keep-newest")
    for silent, other in ("wifi", "cell"), ("cell", "wifi"):
        silence(silent)
        assert wait_for(lambda: carries_frames(other), 30)
        robot.drives()
    silence("none")
    revoke()
    assert wait_for(lambda: not robot.events("answer", now() - 3), 15)


@pytest.mark.parametrize("names, mend", [('["wlan0", "wlan0"]', "remove one"),
                                         ('["10.0.0.7"]', "ip link"), ('["a, b"]', "ip link"),
                                         ('["a", "b"]\nwifi = "b"', "leave it out")])
def test_a_wrong_list_of_interfaces_is_refused(site, names, mend):
    robot = site.robot(top=f"interfaces = {names}")
    assert robot.process.wait(30) != 0
    assert mend in robot.said()


def test_a_fleet_finds_a_relay_that_was_replaced_behind_a_translated_address(make_site):
    """The kernel keeps the translation of each flow that it knows, while that has packets."""
    isolate()
    site = make_site(host="127.0.1.1")
    port = site.addresses[0].split(":")[1]
    config = (site.folder / "relay-0.toml").read_text()

    def move_relay_to(pod):
        site.relays[0].terminate()
        site.relays[0].wait()
        nft(f"""table ip service {{ chain out {{ type nat hook output priority -100; }}; }}
                flush chain ip service out
                add rule ip service out ip daddr 127.0.1.1 udp dport {port} dnat to {pod}""")
        site.write("relay-0.toml", config.replace('listen = "127.0.1.1', f'listen = "{pod}'))
        site.start_relay()

    move_relay_to("127.0.2.1")
    for timeout in "udp_timeout", "udp_timeout_stream":  # These belong to the test's own network.
        Path(f"/proc/sys/net/netfilter/nf_conntrack_{timeout}").write_text("2")
    site.server(Kserve(slow(0.1, steady(0.5))).url, slots=4)
    robot = site.robot().drives()
    move_relay_to("127.0.2.2")
    replaced = now()
    assert wait_for(lambda: robot.metres(replaced + 1) > 0.5, 25)
    print(f"half a metre after {now() - replaced:.1f} s")


@pytest.mark.parametrize("end", ["sport", "dport"])
def test_a_fleet_drives_while_the_voice_class_is_dropped_and_marks_again_after(make_site, end):
    isolate()
    site = make_site()
    port = site.addresses[0].split(":")[1]

    def voice_class(verdict):
        nft(f"""flush ruleset
                table ip middle {{
                  chain in {{ type filter hook input priority 0
                              ip dscp ef udp {end} {port} counter {verdict}; }}
                }}""")

    voice_class("drop")
    site.server(Kserve(slow(0.05, steady(0.5))).url, slots=4)
    robot = site.robot().drives(1)
    voice_class("accept")
    assert wait_for(
        lambda: int(run("nft", "list", "ruleset").split("packets")[1].split()[0]) > 50, 30)
    voice_class("drop")
    time.sleep(1)
    robot.drives(1)


def test_a_relay_warns_if_its_socket_buffer_was_cut(make_site):
    most = int(Path("/proc/sys/net/core/rmem_max").read_text())
    site = make_site()
    site.relays[0].kill()
    site.relays[0].wait()
    unprivileged = ["setpriv", "--bounding-set=-net_admin"] if os.geteuid() == 0 else []
    site.spawn("plain", *unprivileged, *site.relays[0].args)
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    site.robot().drives()
    assert ("net.core.rmem_max=8388608" in site.said("plain")) == (most < 8 << 20)
