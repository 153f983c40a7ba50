"""A simulated robot of 32 kg, on two driven wheels and two skids, under the Open Dynamics Engine.

Its wheels have friction and a limit of torque, and it can hit the pillars. It knows nothing of
Leash: commands come to its motor controller as text.
"""

import contextlib
import math
import os
import socket
from collections import deque
from typing import Any, TextIO

import numpy as np
import ode

import yard

COMMAND = "{linear_m_s} {angular_rad_s} {valid_for_us} {valid_until_us} {accept_by_us}"
STEP_S, STEPS_A_ROW = 0.004, 5
RADIUS_M, TRACK_M, TORQUE_NM, FRICTION = 0.1, 0.44, 10, 0.9
BRAKES = np.array([4.0, 6.0])  # m/s^2 and rad/s^2.
MOST_TORQUE = 5  # The number of that parameter. The binding's ParamFMax is that of an older ODE.


class Body:
    """It catches up when it is read, so a busy computer does not change what the wheels do.

    It writes the truth to `track` every 20 ms: the time, x, y, its speed, and 1 if it touches a
    pillar.
    """

    def __init__(self, now: float, track: TextIO) -> None:
        self.time, self.steps, self.track = now, 0, track
        self.controller, self.port = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(2))
        self.controller.bind(("127.0.0.1", 0))
        self.controller.setblocking(False)
        self.port.connect(self.controller.getsockname())
        self.commands: deque[tuple[float, float, Any]] = deque()
        self.valid_until, self.target, self.touched = now, np.zeros(2), False

        self.world, self.contacts = ode.World(), ode.JointGroup()
        self.world.setGravity((0, 0, -9.81))
        self.world.setCFM(1e-5)
        self.floor = ode.GeomPlane(None, (0, 0, 1), 0)
        self.pillars = [ode.GeomCapsule(None, each.radius, 2) for each in yard.PILLARS.values()]
        for shape, pillar in zip(self.pillars, yard.PILLARS.values()):
            shape.setPosition((pillar.x, pillar.y, 0))
        if "GLASS" in os.environ:  # A pane before the red pillar, which no picture shows.
            self.pillars.append(ode.GeomBox(None, (0.1, 0.8, 2)))
            self.pillars[-1].setPosition((1.2, 0, 0))
        self.hull = self._part(ode.GeomBox(None, (0.56, 0.5, 0.1)), 30, 0.3, (0, 0, RADIUS_M))
        self.chassis = self.hull.getBody()
        self.feet: list[tuple[Any, float, Any]] = []
        self.motors = [self._foot(ode.HingeJoint, (0, y, RADIUS_M), FRICTION)
                       for y in (TRACK_M / 2, -TRACK_M / 2)]
        for motor in self.motors:
            motor.setAnchor(motor.getBody(0).getPosition())
            motor.setAxis((0, 1, 0))
            motor.setParam(MOST_TORQUE, TORQUE_NM)
        for x in (0.27, -0.27):  # They clear the floor by a hair, so the wheels bear the weight.
            self._foot(ode.FixedJoint, (x, 0, RADIUS_M + 0.0005), 0).setFixed()

    def _part(self, shape: Any, kg: float, size_m: float, at: tuple[float, ...]) -> Any:
        part, mass = ode.Body(self.world), ode.Mass()
        mass.setSphere(1, size_m)
        mass.adjust(kg)
        part.setMass(mass)
        part.setPosition(at)
        shape.setBody(part)
        return shape

    def _foot(self, kind: Any, at: tuple[float, ...], friction: float) -> Any:
        shape, joint = self._part(ode.GeomSphere(None, RADIUS_M), 0.5, 0.1, at), kind(self.world)
        joint.attach(shape.getBody(), self.chassis)
        self.feet.append((shape, friction, joint))
        return joint

    def run_until(self, now: float) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                v, w, for_us, until_us, accept_by_us = map(float, self.controller.recv(256).split())
                if (sent_us := until_us - for_us) <= accept_by_us:
                    self.commands.append((sent_us / 1e6, until_us / 1e6, np.array([v, w])))
        while self.time + STEP_S <= now:
            self._control()
            self._step()

    def _control(self) -> None:
        while self.commands and self.commands[0][0] <= self.time:
            _, self.valid_until, self.target = self.commands.popleft()
        if self.time >= self.valid_until:
            self.target -= np.clip(self.target, -BRAKES * STEP_S, BRAKES * STEP_S)
        for motor, side in zip(self.motors, (-TRACK_M / 2, TRACK_M / 2)):
            motor.setParam(ode.ParamVel, (self.target[0] + side * self.target[1]) / RADIUS_M)

    def _touch(self, shape: Any, other: Any, friction: float) -> bool:
        for contact in (contacts := ode.collide(shape, other)):
            contact.setMode(ode.ContactApprox1)
            contact.setMu(friction)
            ode.ContactJoint(self.world, self.contacts, contact).attach(shape.getBody(), None)
        return bool(contacts)

    def _step(self) -> None:
        for shape, friction, _ in self.feet:
            self._touch(shape, self.floor, friction)
        for pillar in self.pillars:
            self.touched |= self._touch(self.hull, pillar, 0.3)
        self.world.step(STEP_S)
        self.contacts.empty()
        self.time += STEP_S
        self.steps += 1
        if self.steps % STEPS_A_ROW == 0:
            x, y, _, v, _ = self.state()
            print(self.time, x, y, v, int(self.touched), file=self.track, flush=True)
            self.touched = False

    def state(self) -> list[float]:
        """The true x, y, yaw, v and w."""
        ahead = self.chassis.vectorToWorld((1, 0, 0))
        return [*self.chassis.getPosition()[:2], math.atan2(ahead[1], ahead[0]),
                np.dot(self.chassis.getLinearVel(), ahead), self.chassis.getAngularVel()[2]]

    def encoders(self) -> tuple[float, float]:
        """The speed and turn rate of the wheels, which may slip."""
        left, right = (motor.getAngleRate() * RADIUS_M for motor in self.motors)
        return (left + right) / 2, (right - left) / TRACK_M

    def picture(self) -> Any:
        return yard.render(self.chassis.getRelPointPos(yard.CAMERA_AT),
                           np.reshape(self.chassis.getRotation(), (3, 3)))
