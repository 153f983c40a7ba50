#!/usr/bin/python3
"""A camera goes on giving 15 fresh frames a second, but for 2 s they are over the size limit.
`leash log at` must not say that the camera gave no fresh frame.

--control: the camera does give none.
"""
import re
from datetime import datetime
from time import sleep

from rig import Kserve, need, slow, steady
from script import CONTROL, finish, start_site

NOISE = """
import io, PIL.Image
file = io.BytesIO()
PIL.Image.frombytes("RGB", (1280, 960), os.urandom(1280 * 960 * 3)).save(file, "JPEG", quality=95)
usual, large = camera, file.getvalue()
"""
site = start_site()
site.server(Kserve(slow(0.03, steady(0.5))).url)
robot = site.robot(setup=NOISE).drives(1)
robot.do("camera = lambda at: " + ("None" if CONTROL else "robot.add_frame(at, large, [0] * 6)"))
sleep(2)
when, code = datetime.now(), robot.do("robot.halt().code")
need(code == ("camera_silent" if CONTROL else "frames_too_large"), code)
robot.do("camera = usual")
robot.drives().exit()
said = site.leash("log", "at", robot.log, when.isoformat(" ", "milliseconds")).stdout
because = re.search("because +(.*)", said)[1]
finish(bool(re.search("no fresh frame|camera.*silent", because)) != CONTROL, because)
