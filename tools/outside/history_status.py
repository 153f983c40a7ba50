"""Judges what `leash status` said, by the faults that were made and by what the wheels did."""

from collections import Counter

from findings import Findings
from history_orders import STOP_S, Restraint
from history_record import FLEET, ROBOTS, SITES, Record

RADIO_S = 5
OLD_S = 2.5  # Silence shows within 2 s, and what status says of a robot may be as old.


def judge_status(record: Record, restraints: list[Restraint], findings: Findings) -> Counter[str]:
    looks = record.of("status")
    for look in looks:
        began, ended = look["began"] - OLD_S, look["ended"]

        def expect(rule: str, kept: object, case: object) -> None:
            if not kept:
                findings.add(f"status: {rule}", f"at {look['began']:.1f} s: {case}"[:400])

        for site in (look["said"] or {}).get("sites", []):
            name, relays = site["name"], SITES[site["name"]]
            robots = {f"{name}-{each['name']}": each
                      for each in (site.get("status") or {}).get("all_robots", [])}
            well = site["verdict"]["level"] in ("well", "short")
            for fault in record.faults(began, ended):
                victim = fault["victims"][0]
                # Relays remember a silent robot only until they restart.
                known = victim in relays or victim in FLEET and ROBOTS[victim].site == name and (
                    not set(relays) & record.struck(fault["began"] - OLD_S, ended))
                if not known or fault["ended"] < ended or fault["how"] in ("end", "split"):
                    continue
                if fault["began"] < began and (fault["how"] != "radio" or (
                        fault["began"] < began - RADIO_S
                        and victim not in record.struck(began - RADIO_S, ended))):
                    expect("a site is well while a node or radio is silent", not well, fault)
            for machine, robot in robots.items():
                expect("it lists another site's robot", machine in FLEET, machine)
                # What a relay knows of a robot is as it was when that was last heard. But a relay
                # holds a robot as soon as it has the order itself.
                since = began - robot["silent_s"]
                moved = record.motion(machine, began, ended + STOP_S)
                possible = [each for each in restraints if each.machine == machine
                            and each.asked < ended and each.lifted > since]
                calm = not {machine, *relays} & record.struck(since - 5, ended)
                if robot["state"] == "driving" and f"{machine}.base" not in record.struck(
                        began, ended):
                    expect("a robot that stands is driving", moved, machine)
                if robot["state"] in ("held", "halted", "parked", "signed_off"):
                    expect(f"a robot that drives is {robot['state']}", sum(
                        min(each.ended, ended + STOP_S) - max(each.began, began)
                        for each in moved if each.planned) < ended - began + 0.1, machine)
                if robot["state"] == "held" and calm:
                    expect("a robot is held by nobody",
                           any(each.verb == "hold" for each in possible), robot)
                if robot["state"] == "unheard":
                    expect("a sound robot is unheard", not calm, robot)
            if look is looks[-1]:
                expect("a mended site is not well", well, site["verdict"])
    return Counter(statuses=len(looks))
