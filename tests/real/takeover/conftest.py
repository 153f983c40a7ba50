"""Desks of the Python module, and a site behind a link whose delay a test can change."""
import importlib
import queue
import sys
import threading
import time

import pytest

from rig import BUILD, now


@pytest.fixture
def leash():
    sys.path.insert(0, str(BUILD / "python"))
    return importlib.import_module("leash")


@pytest.fixture
def open_desk(leash):
    """It waits for a robot that has only just been started."""
    def open_one(site, robot, person="ana"):
        site.issue(person, "operator")
        desk, end = leash.Desk(site.folder / f"{person}.key", site.dialled), now() + 30
        while True:
            try:
                desk.watch(robot.name)
                return desk
            except (ValueError, leash.DeskError):
                if now() > end:
                    raise
                time.sleep(0.05)
    return open_one


@pytest.fixture
def far_site(make_site):
    """All that its relay sends is held for `delay` seconds. So a picture and its command take
    twice that between a robot and a desk."""
    site = make_site(proxied=True)
    site.delay, proxy, held = 0.05, site.proxies[0], queue.Queue()

    def release():
        while True:
            due, datagram, address = held.get()
            time.sleep(max(0, due - now()))
            proxy.front.sendto(datagram, address)

    proxy.deliver = lambda datagram, address: held.put((now() + site.delay, datagram, address))
    threading.Thread(target=release, daemon=True).start()
    return site
