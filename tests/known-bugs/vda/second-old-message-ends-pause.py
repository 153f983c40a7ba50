#!/usr/bin/python3
"""After a restart, the morning's startPause and stopPause come again. The noon's pause stays.

--control: only the stopPause comes again.
"""
from time import sleep

from floor import action, errors_of, start, status_of
from rig import now
from script import CONTROL, finish, start_site

manager, robot = start(start_site())


def send(number):
    kind = "stopPause" if number % 2 else "startPause"
    stamp = f"2026-01-01T{8 + number // 10:02}:{number % 10:02}:00.00Z"
    manager.publish("instantActions", {"headerId": number, "timestamp": stamp,
                                       "actions": [action(kind, f"a{number}")]})


for number in range(41):
    send(number)
    sleep(0.05)
manager.state(lambda state: status_of(state, "a40") == "FINISHED" and state["paused"])
robot.exit()
sleep(0.5)
robot.start(task="go")
manager.state(lambda state: state["paused"] and not state["actionStates"])
again = now()
for number in [1] if CONTROL else [0, 1]:
    send(number)
sleep(4)
state = manager.state()
finish(not state["paused"], f"paused is {state['paused']}, with the errors {errors_of(state)}, and "
       f"the robot drove {robot.metres(again):.1f} m")
