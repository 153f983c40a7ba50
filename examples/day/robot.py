"""A pretend picker, until SIGTERM. Its tasks come by the [vda5050] table of its config."""

import signal
import sys
import threading
import time
from pathlib import Path

import leash

sys.path.append(str(Path(__file__).parent.parent / "robot"))
from pretend import Wheels, take_picture  # noqa: E402


class Picker:
    def __init__(self, name: str, robot: leash.Robot, wheels: Wheels) -> None:
        self.name, self.robot, self.wheels = name, robot, wheels
        self.state = wheels.odometry()
        robot.on_task_end(self.note_end)

    def note_end(self, end: leash.TaskStatus) -> None:
        with open(f"{self.name}.ended", "a") as ended:
            print(end.name, end.state.name, file=ended)

    def follow_wheels(self) -> None:
        """Also while the robot closes, which may have to see them stop before it signs off."""
        while True:
            self.state = self.wheels.odometry()
            self.robot.add_odometry(leash.now(), *self.state[3:])
            time.sleep(1 / 50)


def main(config: str) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    wheels = Wheels()
    with leash.Robot(config, leash.descriptor_base(wheels.port, obeys_deadlines=True)) as robot:
        picker = Picker(Path(config).stem, robot, wheels)
        threading.Thread(target=picker.follow_wheels, daemon=True).start()
        shutter = time.monotonic()
        while True:
            robot.add_frame(leash.now(), take_picture(), picker.state)
            robot.set_battery(80)
            shutter += 1 / 15
            time.sleep(max(0, shutter - time.monotonic()))


if __name__ == "__main__":
    main(sys.argv[1])
