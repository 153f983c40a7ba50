#!/usr/bin/python3
"""Three relays. The first two lose their way to all servers but one, of one slot. The third
hears all 25 slots. The robots must go there.

--control: the first two lose that one server as well.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now

site = Site()
a = site.relay_behind_proxy("relay-a", [], "far")
b = site.relay_behind_proxy("relay-b", [a.address], "far")
c = site.relay("relay-c", [a.address])
model = Model(0.3)
for number in range(3):
    site.server(model, [a.address], slots=8, name=f"far-{number}")
site.server(model, [a.address], name="far-3" if CONTROL else "near")
time.sleep(2)
robots = [site.robot([a.address]) for _ in range(6)]


def speed(seconds):
    time.sleep(6)
    start = now()
    time.sleep(seconds)
    return sum(robot.metres(start) for robot in robots) / len(robots) / seconds


before = speed(4)
need(
    before > 0.6 and c.metric("leash_relay_robots") == 0,
    "the robots did not drive at first, or were at relay c",
)
a.spoil(0, 1)
b.spoil(0, 1)
after = speed(30)
print(c.status())
finish(
    after > before / 2,
    (
        f"{before:.2f} m/s before and {after:.2f} after; {c.metric('leash_relay_robots'):.0f} of 6"
        " robots moved"
    ),
)
