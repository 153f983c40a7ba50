"""Works out from the faults alone when a robot is owed a relay that steers.

The rules are those of "How a relay catches up" in docs/orders.md.
"""

from history_record import ROBOTS, SITES, Record

STEP_S = 0.1
MEET_S = 2.5  # Relays that have been in reach for this long have surely heard each other.


def steered(record: Record, machine: str) -> set[int]:
    """The steps of time in which some relay in the robot's reach must steer."""
    members, met = SITES[ROBOTS[machine].site], dict[tuple[str, str], float]()
    caught_up, steering, steps = set(members), set(members), set[int]()
    for step in range(int(record.ended / STEP_S) + 1):
        faults = record.faults(at := step * STEP_S, at + STEP_S)
        struck = {fault["victims"][0] for fault in faults if fault["how"] not in ("split", "radio")}

        def reaches(one: str, two: str) -> bool:
            return not {one, two} & struck and all(
                (one in fault["victims"]) == (two in fault["victims"])
                for fault in faults if fault["how"] == "split")

        met = {(one, two): met.get((one, two), at + MEET_S * bool(step))
               for one in members for two in members if reaches(one, two)}
        hears = {one: {two for two in members if met.get((one, two), at + 1) <= at}
                 for one in members}
        caught_up -= {fault["victims"][0] for fault in faults if "status" in fault}
        steering = {one for one in steering if 2 * len(hears[one]) >= len(members)}
        steering |= {one for one, heard in hears.items() if len(heard) == len(members)
                     or heard & steering and 2 * len(heard) >= len(members)
                     or one in caught_up and 2 * len(heard & caught_up) >= len(members)}
        caught_up |= steering
        if any(reaches(machine, relay) for relay in steering):
            steps.add(step)
    return steps
