#!/usr/bin/python3
"""A robot asks for help at each of two sites, and the line to York is then cut. The desk should
keep York's robot in its queue, or say that it cannot tell. It lists Leeds's robot alone.

--control: the line stays up.
"""
from desks import leash, waiting
from rig import need, wait_for
from rig.office import Office
from script import CONTROL, finish, start_site

office = Office(start_site, leeds=1, york=1)
for name in "leeds", "york":
    office[name].robot().drives().do("robot.ask_for_help('door shut')")
desk = leash.Desk(office.hub.folder / "desk.key")
need(wait_for(lambda: len(waiting(desk) or []) == 2, 30), "the robots are not in the queue")
office.cut("york", not CONTROL)
finish(wait_for(lambda: waiting(desk) == ["leeds/robot-1"], 8), f"the queue: {waiting(desk)}")
