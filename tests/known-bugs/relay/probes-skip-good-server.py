#!/usr/bin/python3
"""One robot, one good server and eight whose model has become too slow. The good one is slow for
6 s too, and recovers. The robot must drive again within a few seconds. Tried with the good
server joining first, and last.

--control: the other eight servers are left out.
"""
import time

from rig import CONTROL, Model, Site, finish, need, now

cases = []
for good_first in (True, False):
    site = Site()
    relay = site.relay("relay-a")
    good, others = Model(0.1), Model(0.1)
    models = [others] * (0 if CONTROL else 8)
    for model in [good] + models if good_first else models + [good]:
        site.server(model, [relay.address], slots=4)
        time.sleep(0.4)
    cases.append((good, others, site.robot([relay.address]), relay))
time.sleep(5)
need(all(robot.answers(now() - 1) for _, _, robot, _ in cases), "the robots did not drive at first")

for good, others, _, _ in cases:
    others.seconds = good.seconds = 0.9
time.sleep(6)
for good, _, _, _ in cases:
    good.seconds = 0.1
mended = now()
backs = [robot.first_plan_after(mended, 45) for _, _, robot, _ in cases]
for (good, others, _, relay), back in zip(cases, backs):
    print(
        f"since the mend: {good.count(mended)} calls of the good server, {others.count(mended)} of"
        " the slow ones"
    )
finish(
    all(back is not None and back < 10 for back in backs),
    "plans again after: "
    + ", ".join("none in 45 s" if back is None else f"{back:.1f} s" for back in backs),
)
