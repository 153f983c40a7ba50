"""The estate that estate.py deploys, and the record that a run of it leaves."""

import json
from pathlib import Path

from history_record import ROS, Record, Robot, Server

ZONES: dict[str, tuple[str, ...]] = {
    zone: (f"{zone}-1", f"{zone}-2") for zone in ("east", "west", "north")}
VOTERS = [hub for hubs in ZONES.values() for hub in hubs]
ZONES_HUBS = {**ZONES, "north": (*ZONES["north"], "north-3")}  # The third does not vote.
HUBS = [hub for hubs in ZONES_HUBS.values() for hub in hubs]
OWN = "leeds"  # A site with relays, on the same pods.
OWN_RELAYS: tuple[str, ...] = ("leeds-a", "leeds-b")
# Customers use the same names, and one's name begins with another's.
CUSTOMERS = {"c1": ("tray-1", "tray-2", "tug"), "c10": ("tray-1", "tray-2"),
             "c2": ("tray-1", "stolen-1", "stolen-2"), "c3": ("tray-1",)}
REVOKED = ("c2/stolen-1", "c2/leaver", "c3/", "c2/stolen-2")  # In this order.
# By machine. The poser has a key of c2, with the site's name changed.
ROBOTS = {f"{robot.site}-{robot.name}": robot for robot in (
    *(Robot(site, name, site) for site, names in CUSTOMERS.items() for name in names),
    Robot(OWN, "tray-1", OWN), Robot("c1", "poser", "c2"))}
FLEET = [machine for machine, robot in ROBOTS.items() if robot.site == robot.key_of]
GPUS = {f"pod-{zone}.{gpu}": Server(f"pool:pod-{zone}", "nav-1", ()) for zone in ZONES
        for gpu in (0, 1)}
# Each operator has a machine, and a key of this name. The forger's is changed like the poser's.
OPERATORS = {"vendor": "vendor", OWN: "foreman", **{site: f"{site}/operator" for site in CUSTOMERS},
             "leaver": "c2/leaver", "forger": "c1/operator"}
DESKS = {who: Server(OPERATORS[who], "", ()) for who in ("vendor", OWN, "c1", "c10", "c2")}
SERVERS = {**GPUS, **DESKS}


def site_of(who: str) -> str:
    return dict(leaver="c2", forger="").get(who, who)


def reaches(who: str, site: str) -> bool:
    return site in CUSTOMERS if who == "vendor" else site == site_of(who)


def full_name(machine: str) -> str:
    return "/".join(ROBOTS[machine][:2])


class EstateRecord(Record):
    robots, fleet, servers = ROBOTS, FLEET, SERVERS

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.restraints = {machine: [(self._time(at), json.loads(text))
                                     for at, text in self._lines(machine, "restraints", 2)]
                           for machine in ROBOTS}

    def _lines(self, name: str, word: str, fields: int) -> list[list[str]]:
        """An estate has no ROS robot or fleet manager, and a desk may never have driven."""
        may_lack = name in (f"{ROS}.base", "broker.manager", *(f"{who}.model" for who in DESKS))
        if may_lack and not (self.folder / f"{name}.txt").exists():
            return []
        return super()._lines(name, word, fields)
