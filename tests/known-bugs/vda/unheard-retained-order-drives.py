#!/usr/bin/python3
"""Behind a bridged broker, a retained order that the robot has never heard is not driven."""
import signal
from time import sleep

from floor import Broker, Manager, errors_of, line, navigator
from rig import need, now, wait_for
from script import CONTROL, finish, start_site

site = start_site()
site.server(navigator().url, slots=2)
manager = Manager(site)
near = Broker(site, "near", f"""connection site
address 127.0.0.1:{manager.broker.port}
cleansession true
restart_timeout 1
topic {manager.prefix}order in 0
topic {manager.prefix}instantActions in 0
topic {manager.prefix}state out 0
""")
robot = site.robot(task="", rest=manager.table(broker=f"mqtt://127.0.0.1:{near.port}"))
manager.locates()
# The robot's computer restarts, with its broker. The link to the site comes up last.
robot.exit()
near.process.terminate()
near.process.wait()
# While it is off, an order is given and cancelled.
manager.publish("order", line("old", [0, 30]), retain=True)
manager.send("cancelOrder")
sleep(0.5)
if not CONTROL:
    manager.broker.process.send_signal(signal.SIGSTOP)
near.start()
sleep(2 if CONTROL else 0)
began = now()
robot.start(task="")
need(wait_for(lambda: robot.said().count("takes VDA 5050 orders") == 2 and robot.ticks(began), 20),
     robot.said())
sleep(1)
manager.broker.process.send_signal(signal.SIGCONT)
manager.state()
sleep(4)
state, metres = manager.state(), robot.metres(began)
finish(metres > 0,
       f"the robot drove {metres:.1f} m; paused is {state['paused']}, the order is "
       f"{state['orderId']!r}, and the errors are {errors_of(state)}")
