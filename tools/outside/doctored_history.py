"""Doctored cases for history_judge.py. Each spoils the calm end of a sound record."""

import copy
from collections.abc import Callable

from findings import Findings
from history_judge import judge_history
from history_record import ROS, SPARED, VDA, Event, Record


def invent(record: Record, kind: str, ago_s: float, for_s: float, **facts: object) -> None:
    began = record.ended - ago_s
    record.events.append(dict(kind=kind, began=began, ended=began + for_s, **facts))


def unobeyed(record: Record, verb: str, *value: str) -> None:
    invent(record, "order", 9, 0, verb=verb, value=value, whom=["--all"], waits=True, status=0,
           said=dict(id=verb, durable=True))
    invent(record, "lift", 1, 0, id=verb, status=0)


def last(record: Record, kind: str) -> Event:
    index = record.events.index(record.of(kind)[-1])
    record.events[index] = copy.deepcopy(record.events[index])
    return record.events[index]


def reanswer(record: Record, older_s: float = 0, server: str = "") -> None:
    record.answers[SPARED] = [
        each._replace(captured=each.captured - older_s, server=server or each.server)
        for each in record.answers[SPARED]]


def stand(record: Record, for_s: float) -> None:
    record.wheels[SPARED] = [each for each in record.wheels[SPARED]
                             if each.ended < record.ended - for_s]


def stand_on_one_radio(record: Record) -> None:
    stand(record, 3)
    invent(record, "fault", 3, 1, how="radio", victims=[SPARED])


def misstate(record: Record, state: str) -> None:
    last(record, "status")["said"]["sites"][0]["status"]["all_robots"][0]["state"] = state


def empty_archive(record: Record) -> None:
    last(record, "stock")["archive"][SPARED] = {}


def confirm_apart(record: Record) -> None:
    """A hold is confirmed, with no --wait, while a relay and a robot are cut off."""
    unobeyed(record, "hold")
    last(record, "order").update(waits=False)
    invent(record, "fault", 10, 10, how="split", victims=["leeds-a", "leeds-tug"])


def stand_beside_a_dead_relay(record: Record) -> None:
    """The other is half of the site."""
    stand(record, 7)
    invent(record, "fault", 8, 8, how="kill", victims=["york-a"], status=-9)


def crowd_ros_step(record: Record) -> None:
    """A whole step of the ramp comes 1.5 ms too soon."""
    start, rest = record.ended + 1, record.wheels[ROS][-1]._replace(v=0, w=0, asked_w=0)
    times = [start, start + 0.02, start + 0.0385, start + 0.06]
    record.wheels[ROS] += [rest._replace(began=times[step], ended=times[step + 1], v=0.03 * step)
                           for step in range(3)]


def unbatch(record: Record) -> None:
    record.answers = {machine: [each._replace(rows=1) for each in answers]
                      for machine, answers in record.answers.items()}


def arrive_early(record: Record) -> None:
    record.vda_states = [(at, state | dict(nodeStates=[])) for at, state in record.vda_states]


# Each case must bring findings whose rules begin so.
CASES: list[tuple[list[str], Callable[[Record], None]]] = [
    (["orders: the wheels broke a hold", "orders: a confirmed order is not listed"],
     lambda record: unobeyed(record, "hold")),
    (["orders: the wheels broke a limit"], lambda record: unobeyed(record, "limit", "0.5")),
    (["orders: the wheels broke a model"], lambda record: unobeyed(record, "model", "nav-3")),
    (["orders: the wheels broke a stop"],
     lambda record: invent(record, "ros", 4, 3, role="stop", word=1)),
    (["orders: the wheels broke a hold"], confirm_apart),
    (["orders: the wheels broke a hold"], lambda record: invent(
        record, "pause", 4, 3, answer="FINISHED", answered=record.ended - 4,
        lifting=record.ended - 1)),
    (["orders: the wheels broke a limit"], lambda record: last(record, "route").update(limit=0.5)),
    (["orders: the wheels broke a stop"],
     lambda record: last(record, "route").update(ended=record.ended - 5)),
    (["orders: the wheels broke a stop"],
     lambda record: invent(record, "fault", 5, 0, how="kill", victims=[VDA], status=-9)),
    (["VDA 5050: the wheels passed"], lambda record: last(record, "route").update(metres=2)),
    (["VDA 5050: a node was reported"], arrive_early),
    (["batches"], unbatch),
    (["P4: a ROS command"], crowd_ros_step),
    (["recovery"], stand_beside_a_dead_relay),
    (["P1"], lambda record: reanswer(record, older_s=0.15)),
    (["P2"], lambda record: record.wheels[SPARED].extend(
        [each._replace(began=each.began + 20) for each in record.wheels[SPARED]])),
    (["P3", "P5: no model"], lambda record: record.answers.update({SPARED: []})),
    (["P5: the archive", "sites: a server"], lambda record: reanswer(record, server="own")),
    (["radios"], stand_on_one_radio),
    (["recovery"], lambda record: stand(record, 7)),
    (["status: a site is well"],
     lambda record: invent(record, "fault", 9, 8, how="kill", victims=["york-a"])),
    (["status: a robot is held"], lambda record: misstate(record, "held")),
    (["status: a sound robot"], lambda record: misstate(record, "unheard")),
    (["archive: it lost", "archive: it is over", "archive: it lacks"], empty_archive)]


def calm_end(sound: Record) -> Record:
    record, since = copy.copy(sound), sound.ended - 12
    record.events = [each for each in sound.events if each["began"] > since]
    record.events[:0] = [dict(kind="start", ended=since), *sound.of("stock")[40:41],
                         sound.of("route")[-1]]
    record.answers = {machine: [each._replace(rows=2) for each in answers]  # For unbatch().
                      for machine, answers in sound.answers.items()}
    record.wheels = {each: sound.motion(each, since - 3, sound.ended) for each in sound.wheels}
    return record


def check_doctored_history(sound: Record) -> Findings:
    missed, anyway = Findings(), judge_history(calm_end(sound))[1].counts
    for rules, doctor in CASES:
        doctor(record := calm_end(sound))
        found = judge_history(record)[1].counts - anyway
        for rule in rules:
            if not any(each.startswith(rule) for each in found):
                missed.add("the judge missed a doctored history", rule)
    return missed
