"""An operator's desk, and a site's relays as an operator's tests need them."""
import json
from time import sleep

from .basics import need, now, wait_for
from .models import Kserve, slow, steady


class Desk:
    """Runs `leash order` as the operator `night-shift`."""

    def __init__(self, site):
        self.site = site
        site.issue("night-shift", "operator")

    def run(self, *words, key="night-shift.key"):
        return self.site.leash("order", *words, "--key", key,
                               "--relay", ",".join(self.site.dialled))

    def __call__(self, *words, exit=0):
        """The JSON of a command that must end so."""
        done = self.run(*words, "--json")
        assert done.returncode == exit, done.stdout + done.stderr
        return json.loads(done.stdout)

    def give(self, *words, why="a test", **how):
        return self(*words, "--why", why, **how)["id"]

    def ids(self):
        return [order["id"] for order in self("list")]


def serve(site, version="1", m_s=0.5):
    return site.server(Kserve(slow(0.05, steady(m_s)), version=version).url, slots=4)


def kill(*processes):
    for process in processes:
        process.kill()
        process.wait()


def stand(*robots, seconds=2):
    """Whether the robots, once their motor loops run, stand for so long."""
    start = now()
    need(wait_for(lambda: all(robot.ticks(start) for robot in robots), 30), "a robot has no ticks")
    sleep(seconds)
    return all(robot.metres(start) == 0 for robot in robots)
