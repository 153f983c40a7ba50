#!/usr/bin/python3
"""A robot at rest hears a canary's first answer, and rolls back at once with set_model(). Does
the canary's plan still start?

--control: it calls set_task() too, which does drop a plan that has not started.
"""
import time

from rig import CONTROL, Kserve, Site, finish, need, now, steady, wait_for


def policy(inputs):
    time.sleep(0.1)
    return {"actions": steady(0.8)}


site, model = Site(), Kserve(policy, version="nav-canary")
site.server(model.url, slots=2)
robot = site.robot(
    config='model_version = "nav-good"\n[limits]\nexpire_after_ms = 1500\n',
    setup=f"""
def roll_back(answer):
    robot.set_model("nav-good")
    {'robot.set_task("go")' if CONTROL else ''}
    note("back")
robot.on_answer(roll_back)
""",
)
time.sleep(2)
late, tries = [], 0
for _ in range(12):
    start = now()
    robot.tell('robot.set_model("nav-canary")')
    if not wait_for(lambda: robot.events("back", start), 3):
        continue
    tries += 1
    back = robot.events("back", start)[0][0]
    time.sleep(2.2)
    moving = [tick for tick in robot.ticks(start) if tick[1] > 0]
    if moving and moving[0][0] > back + 0.002:
        late.append(((moving[0][0] - back) * 1000, robot.metres(start)))
need(tries >= 6, "the canary did not answer")
finish(
    not late,
    f"in {len(late)} of {tries} rollbacks the withdrawn version's plan started from rest after"
    " set_model() had returned: "
    + ", ".join(f"{ms:.0f} ms later, {m:.2f} m" for ms, m in late),
)
