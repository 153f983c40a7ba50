"""A pretend robot that works for a dispatcher. It takes orders on standard input, one to a line,
and tells what happens on standard output. It starts with `boot ID`, and signs off when orders end.

  go NAME X Y               after the tasks that it has, drive there   -> done NAME VERSION
  urgent NAME X Y           the same, but before them
  cancel NAME                                                          -> cancelled NAME
  rush NAME PRIORITY        give that task more of a short pool
  hold, release             give way in traffic, and go on
  zone FROM_X TO_X SPEED    keep to this speed between those lines     -> zone FASTEST
  model VERSION [FALLBACK]  let this version plan                      -> version VERSION
  report                                                               -> report STATE SPEED TASKS
"""

import math
import sys
import threading
import time
from pathlib import Path

import leash

sys.path.append(str(Path(__file__).parent.parent / "robot"))
from pretend import Wheels, take_picture  # noqa: E402

ZONE_MARGIN_M = 0.5  # It looks only 15 times a second, and needs room to brake.


def say(*words: object) -> None:
    print(*words, flush=True)


class Picker:
    def __init__(self, robot: leash.Robot, wheels: Wheels) -> None:
        self.robot, self.wheels = robot, wheels
        self.lock = threading.Lock()
        self.names: dict[int, str] = {}  # Of its open tasks.
        self.version = ""
        self.zone: list[float] = []
        self.speed = 0.0
        self.fastest = 0.0  # Since it entered the zone.
        robot.on_answer(self.hear)
        robot.on_task_end(self.hear_of_end)

    def obey(self, line: str) -> None:
        robot = self.robot
        with self.lock:
            ids = {name: task for task, name in self.names.items()}
            match line.split():
                case ["go" | "urgent" as verb, name, x, y]:
                    give = robot.queue_task if verb == "go" else robot.insert_task
                    self.names[give(f"drive to x={x} y={y}")] = name
                case ["cancel", name] if name in ids:
                    robot.cancel_task(ids[name])
                case ["rush", name, priority] if name in ids:
                    robot.set_priority(ids[name], float(priority))
                case ["hold" | "release" as verb]:
                    robot.set_hold(verb == "hold")
                case ["zone", from_x, to_x, speed]:
                    self.zone = [float(from_x), float(to_x), float(speed)]
                case ["model", *versions] if 1 <= len(versions) <= 2:
                    robot.set_model(*versions)
                case ["report"]:
                    say("report", robot.state().name.lower(), self.speed,
                        *(self.names[task.id] for task in robot.tasks()))
                case _:
                    print(f"cannot obey: {line.strip()}", file=sys.stderr)

    def hear(self, answer: leash.Answer) -> None:
        with self.lock:
            if self.version != answer.model_version:
                self.version = answer.model_version
                say("version", self.version)
            if answer.done:
                say("done", self.names.pop(answer.task), self.version)

    def hear_of_end(self, end: leash.TaskStatus) -> None:
        if end.state != leash.TaskState.DONE:
            with self.lock:
                say(end.state.name.lower(), self.names.pop(end.id))

    def follow_wheels(self) -> None:
        """Also while the robot closes, which may have to see them stop before it signs off."""
        while True:
            with self.lock:
                self.robot.add_odometry(leash.now(), *self.wheels.odometry()[3:])
            time.sleep(1 / 15)

    def look(self) -> None:
        captured = leash.now()
        with self.lock:
            x, _, _, v, _ = state = self.wheels.odometry()
        self.robot.add_frame(captured, take_picture(), state)
        with self.lock:
            self.speed = abs(v)
            if self.zone:
                self.mind_zone(x, *self.zone)

    def mind_zone(self, x: float, from_x: float, to_x: float, limit: float) -> None:
        near = from_x - ZONE_MARGIN_M < x < to_x + ZONE_MARGIN_M
        self.robot.set_speed_limit(limit if near else math.inf)
        if from_x < x < to_x:
            self.fastest = max(self.fastest, self.speed)
        elif self.fastest > 0:
            say("zone", self.fastest)
            self.fastest = 0


def main(config: str) -> None:
    wheels = Wheels()
    with leash.Robot(config, leash.descriptor_base(wheels.port, obeys_deadlines=True)) as robot:
        picker = Picker(robot, wheels)
        say("boot", robot.boot())

        def take_orders() -> None:
            for line in sys.stdin:
                picker.obey(line)
        orders = threading.Thread(target=take_orders, daemon=True)
        orders.start()
        threading.Thread(target=picker.follow_wheels, daemon=True).start()
        shutter = time.monotonic()
        while orders.is_alive():
            picker.look()
            shutter += 1 / 15
            time.sleep(max(0, shutter - time.monotonic()))


if __name__ == "__main__":
    main(sys.argv[1])
