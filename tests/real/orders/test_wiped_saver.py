"""A relay is wiped while a hold is being confirmed. See "Promises" in docs/orders.md."""
import json
import subprocess
from time import sleep

from rig import LEASH, isolate, nft, now, wait_for
from rig.orders import Desk, kill, serve, stand
from rig.verdicts import promise

OPERATOR = 4242  # The command's group, by which its packets are known.


def test_the_save_of_a_relay_that_has_since_been_wiped_confirms_nothing(make_site):
    """Only C reaches the robot and the server, and A has lost C. B loses C too, just as a hold
    comes. A tells of its save, is wiped, and returns on C's side while C still counts B's last
    echo. Then B tells of its save. A and C keep each other sure, and steer on."""
    isolate()
    site = make_site(relays=3)
    desk = Desk(site)
    a, b, c = (address.split(":")[1] for address in site.addresses)
    serve(site)
    robot = site.robot().drives()
    desk("lift", desk.give("limit", 1, "--all", "--wait"))

    def leave(links, command_reaches):
        """Any other packet for a relay is lost, but those of robots and servers for C."""
        rules = [f"udp sport {one} udp dport {other} accept"
                 for link in links for one, other in (link, link[::-1])]
        rules += [f"meta skgid {OPERATOR} udp dport {port} accept" for port in command_reaches]
        rules += [f"meta skgid {OPERATOR} drop", f"udp dport {{ {a}, {b} }} drop",
                  f"udp sport {{ {a}, {b} }} udp dport {c} drop"]
        nft("flush ruleset\ntable ip cut { chain out { type filter hook output priority 0\n"
            + "\n".join(rules) + "\n}\n}\n")

    leave([(a, b), (b, c)], [])
    sleep(4)  # Until the echoes between A and C are over, which nothing shows.
    robot.drives()
    leave([(a, b)], [a, b])
    command = site.spawn("order", LEASH, "order", "hold", "--all", "--why", "spill", "--json",
                         "--timeout", 5, "--key", "night-shift.key",
                         "--relay", ",".join(site.dialled), group=OPERATOR, stdout=subprocess.PIPE)
    file = site.folder / "relay-0.orders"
    assert wait_for(lambda: b"spill" in file.read_bytes(), 10)
    sleep(0.3)  # For the command to hear of that.
    kill(site.relays[0])
    file.unlink()
    leave([(a, c)], [b])
    site.start_relay(0)
    said = json.loads(command.communicate(timeout=60)[0])
    assert command.returncode == (0 if said["durable"] else 5)
    if said["durable"]:  # A slow host can leave B's echo time to end before A is wiped.
        sleep(3)
        start = now()
        with promise():
            assert not wait_for(lambda: robot.metres(start) > 0, 6)

    nft("flush ruleset")
    assert wait_for(lambda: robot.do("len(robot.restraints()) == 1 and v == 0"), 20)
    assert stand(robot)
    desk("lift", said["id"])
    robot.drives()
