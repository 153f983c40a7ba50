"""A pretend picker, which works through its pick list until SIGTERM.

It has no link to the control room but Leash's own. It notes each finished task in a file, so that
after a crash it can go on where it was.
"""

import signal
import sys
import threading
import time
from pathlib import Path

import leash

sys.path.append(str(Path(__file__).parent.parent / "robot"))
from pretend import Wheels, take_picture  # noqa: E402

PICKERS = [f"picker-{number}" for number in range(10)]
RUSHED, IN_THE_AISLE, CANARY, DIVERTED, GIVING_WAY, CRASHING = PICKERS[:6]
MORNING = {"shelf": "x=1.5 y=0", "aisle": "x=3 y=0", "dock": "x=4 y=1"}
AFTERNOON = {CANARY: {"depot": "x=900 y=1"},
             DIVERTED: {"bin": "x=7 y=1", "bay": "x=7 y=4", "gate": "x=8 y=1", "yard": "x=900 y=0"},
             CRASHING: {"annex": "x=900 y=2", "home": "x=0 y=0"}}
GIVES_WAY_FOR_S = 12


class Picker:
    def __init__(self, name: str, robot: leash.Robot, wheels: Wheels) -> None:
        self.name, self.robot, self.wheels = name, robot, wheels
        self.state = wheels.odometry()
        self.surprised = False
        self.ended = Path(f"{name}.ended")
        restarted = self.ended.exists()
        self.ended.touch()
        robot.on_task_end(self.note_end)
        for task, place in (MORNING | AFTERNOON.get(name, {})).items():
            if task not in self.ended.read_text().split():
                robot.queue_task(f"drive to {place}", name=task, priority=8 * (name == RUSHED))
        if restarted:
            print(f"{name} takes up {len(robot.tasks())} lost tasks again", file=sys.stderr)

    def note_end(self, end: leash.TaskStatus) -> None:
        with self.ended.open("a") as ended:
            print(end.name, end.state.name, file=ended)

    def follow_wheels(self) -> None:
        """Also while the robot closes, which may have to see them stop before it signs off."""
        while True:
            self.state = self.wheels.odometry()
            self.robot.add_odometry(leash.now(), *self.state[3:])
            time.sleep(1 / 50)

    def look(self) -> None:
        robot = self.robot
        robot.add_frame(leash.now(), take_picture(), self.state)
        if self.surprised or robot.state() != leash.State.DRIVING:
            return
        if self.name == GIVING_WAY:
            self.surprised = True
            robot.set_hold(True)
            threading.Timer(GIVES_WAY_FOR_S, robot.set_hold, [False]).start()
        if self.name == DIVERTED and "dock DONE" in self.ended.read_text() and self.state[3] > 0.3:
            self.surprised = True
            robot.insert_task("drive to x=6 y=2", name="spill")
            robot.cancel_task(robot.find_task("bay"))


def main(config: str) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    wheels = Wheels()
    with leash.Robot(config, leash.descriptor_base(wheels.port, obeys_deadlines=True)) as robot:
        picker = Picker(Path(config).stem, robot, wheels)
        threading.Thread(target=picker.follow_wheels, daemon=True).start()
        shutter = time.monotonic()
        while True:
            picker.look()
            shutter += 1 / 15
            time.sleep(max(0, shutter - time.monotonic()))


if __name__ == "__main__":
    main(sys.argv[1])
