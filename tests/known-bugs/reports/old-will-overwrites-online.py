#!/usr/bin/python3
"""Two bridged brokers stand behind one address. A robot loses power, starts again, and reaches the
other broker. The first sends the old connection's will some 20 s later. The robot is there and
takes orders, so `connection` must come back to ONLINE."""
import contextlib
import socket
import threading
from time import sleep

from floor import Broker, Manager, line, navigator
from rig import free_port, now
from script import CONTROL, finish, start_site

site = start_site()
first = Broker(site)
second = Broker(site, "second",
                f"connection up\naddress 127.0.0.1:{first.port}\ntopic uagv/# both 1\n")
front, chosen, kept = socket.create_server(("127.0.0.1", free_port())), [first], []


def carry(source, sink):  # It passes on no close, since a computer with no power sends none.
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            sink.sendall(data)


def balance():
    while True:
        pair = front.accept()[0], socket.create_connection(("127.0.0.1", chosen[-1].port))
        kept.append(pair)
        for ends in pair, pair[::-1]:
            threading.Thread(target=carry, args=ends, daemon=True).start()


threading.Thread(target=balance, daemon=True).start()
site.server(navigator().url, slots=2)
manager = Manager(site, broker=first)
robot = site.robot(task="", rest=manager.table(broker=f"mqtt://127.0.0.1:{front.getsockname()[1]}"))
manager.locates()
chosen.append(first if CONTROL else second)
robot.kill()
robot.start("")
sleep(2)
manager.locates()
manager.assign(line("a", [0, 100]))
sleep(45)
state, said = manager.state(), manager.connections[-1]
finish(said["connectionState"] != "ONLINE",
       f"the robot is connected, and driving: {state['driving']}; `connection` has said "
       f"{said['connectionState']} for {now() - said['at']:.0f} s")
