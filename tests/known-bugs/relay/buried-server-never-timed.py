#!/usr/bin/python3
"""Robot 2's camera is too slow for the usual servers (300 ms), so it drives on the one quick
server (100 ms). That is as slow as the rest for 6 s, in which another usual server joins. Once
it is quick again, robot 2 must drive.

--control: no server joins.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now

site = Site()
relay = site.relay("relay-a")
quick, usual = Model(0.1), Model(0.3)
site.server(quick, [relay.address], slots=8)
site.robot([relay.address])
needy = site.robot([relay.address], lag_ms=230)
need(needy.first_plan_after(now(), 15) is not None, "robot 2 did not drive at first")
site.server(usual, [relay.address], slots=8)
time.sleep(6)
need(needy.answers(now() - 1), "robot 2 did not drive before the slow spell")
quick.seconds = 0.3
time.sleep(4)
if not CONTROL:
    site.server(usual, [relay.address], slots=8)
time.sleep(2)
quick.seconds, mended = 0.1, now()
back = needy.first_plan_after(mended, 60)
print(relay.status())
finish(
    back is not None and back < 35,
    (
        f"robot 2 had a plan {back:.1f} s after the mend"
        if back
        else f"robot 2 had no plan in 60 s; the quick server had {quick.count(mended)} calls"
    ),
)
