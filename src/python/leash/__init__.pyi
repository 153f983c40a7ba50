"""Puts a robot on Leash. See docs/robots.md. Times are seconds on CLOCK_BOOTTIME."""

import os
from typing import Any, Callable, ClassVar, Protocol, Sequence

from .serving import ServedModel as ServedModel, noise as noise, serve as serve

class _HasFileno(Protocol):
    def fileno(self) -> int: ...

class _Array(Protocol):
    def __array__(self) -> Any: ...

_Jpeg = bytes | bytearray | memoryview | _Array

def now() -> float:
    """CLOCK_BOOTTIME. It never jumps, and runs on while the computer is suspended."""

class State:
    PARKED: ClassVar[State]
    WAITING: ClassVar[State]
    DRIVING: ClassVar[State]
    BRAKING: ClassVar[State]
    HALTED: ClassVar[State]
    HELD: ClassVar[State]
    @property
    def name(self) -> str: ...
    @property
    def value(self) -> int: ...

class TaskState:
    UNKNOWN: ClassVar[TaskState]
    CURRENT: ClassVar[TaskState]
    QUEUED: ClassVar[TaskState]
    DONE: ClassVar[TaskState]
    DROPPED: ClassVar[TaskState]
    CANCELLED: ClassVar[TaskState]
    REFUSED: ClassVar[TaskState]
    @property
    def name(self) -> str: ...
    @property
    def value(self) -> int: ...

class Odometry:
    """What a keeper measures. The pose is reckoned from its speeds, and drifts."""
    @property
    def measured(self) -> float: ...
    @property
    def x_m(self) -> float: ...
    @property
    def y_m(self) -> float: ...
    @property
    def yaw_rad(self) -> float: ...
    @property
    def linear_m_s(self) -> float: ...
    @property
    def angular_rad_s(self) -> float: ...

class TaskStatus:
    @property
    def id(self) -> int: ...
    @property
    def state(self) -> TaskState: ...
    @property
    def reason(self) -> str: ...
    @property
    def name(self) -> str: ...

class Halt:
    @property
    def code(self) -> str: ...
    @property
    def sentence(self) -> str: ...

class OpenTask:
    @property
    def id(self) -> int: ...
    @property
    def instruction(self) -> str: ...
    @property
    def priority(self) -> float: ...
    @property
    def name(self) -> str: ...

class Answer:
    """What the model said with a plan that the robot admitted."""
    @property
    def task(self) -> int: ...
    @property
    def captured(self) -> float: ...
    @property
    def model_version(self) -> str: ...
    @property
    def values(self) -> dict[str, float]: ...
    @property
    def done(self) -> bool: ...
    @property
    def task_name(self) -> str: ...

class Base:
    """Native code drives it, so a busy interpreter cannot make it late. See docs/bases.md."""

def keeper_base() -> Base:
    """A motor controller that runs leash_keeper.h, on the port that the config's [keeper] names."""

def descriptor_base(fd: int | _HasFileno, format: str = ..., *, obeys_deadlines: bool = False,
                    rest_speed: float = ..., rest_turn_rate: float = ...) -> Base:
    """Native code writes each command to a serial port, a socket or a pipe.

    `format` has the fields linear_m_s, angular_rad_s, valid_for_us, valid_until_us and
    accept_by_us. Unless the controller obeys the last two, the config must state base_timeout_ms,
    and `fd` must be a serial port, a pipe or a Unix socket. A device must be non-blocking.
    It is at rest while the robot's odometry is fresh, and within the two rest speeds.
    """

class BaseTest:
    """Measures how a base stops by itself, as `leash base-test` does. See docs/bases.md."""
    def __init__(self, config: str | os.PathLike[str], base: Base) -> None: ...
    def add_odometry(self, measured: float, linear_m_s: float, angular_rad_s: float) -> None:
        """From another thread, at 50 Hz or more. A keeper gives its own."""
    def run(self, trials: int = 10) -> str:
        """Drives the wheels while a person at the terminal holds a key. Gives lines for the config.

        Raises RuntimeError, saying why, if the base fails or the test ends early.
        """

class Robot:
    """Any thread may call it. It runs until close(), the end of `with` or the program's exit.

    In a multiprocessing worker it closes as the target returns, and none can start after that.

    Callbacks run with signals blocked, and processes that they start inherit that. Only SIGTERM
    is open, and only if the program has a handler for it, and no thread that has called a robot
    blocked it.
    """
    def __init__(self, config: str | os.PathLike[str], base: Base,
                 notice: Callable[[str], object] | None = None) -> None:
        """Starts it, parked. Raises RuntimeError for a bad config, key or log folder."""
    def close(self) -> None:
        """Drops the tasks, brakes to rest and signs off. No callback may call it.

        It waits for callbacks until Ctrl-C. The exit gives up on a call that lasts 3 s.
        Odometry counts until it returns: after a missed tick, only a robot that sees its wheels
        stop signs off. Later images are ignored, and other calls raise RuntimeError.
        """
    def __enter__(self) -> Robot: ...
    def __exit__(self, *exception: object) -> None: ...
    def add_frame(self, captured: float, jpeg: _Jpeg, state: Sequence[float] | _Array = ..., *,
                  format: str | None = None) -> None:
        """`captured` is the time of exposure. Begin `state` with x, y, yaw, v and w. Those are a
        position on the site's map only if the config has pose_on_map = true.

        With a `format`, such as "rgb8" or "bgr8", `jpeg` is instead an array of uint8 pixels, with
        any strides. They are copied. See docs/cameras.md.
        """
    def add_view(self, camera: str, captured: float, jpeg: _Jpeg, *,
                 format: str | None = None) -> None:
        """From one of the config's `cameras`."""
    def ask_for_help(self, why: str) -> None:
        """Joins the queue for a person. An empty reason withdraws that. See docs/takeover.md."""
    def mark(self, note: str = "") -> None:
        """Logs the note, and keeps every frame from 20 s before until 10 s after."""
    def add_odometry(self, measured: float, linear_m_s: float, angular_rad_s: float) -> None:
        """Ten times a second or more. No command is sent until it has shown rest.

        A keeper gives its own, and this then does nothing.
        """
    def odometry(self) -> Odometry | None:
        """The keeper's latest. None until it has reported, once closed, and for any other base."""
    def set_task(self, instruction: str, goal_image: _Jpeg = b"", priority: float = 0,
                 name: str = "") -> int:
        """Drops every other task, and brakes. An empty instruction parks the robot."""
    def set_instruction(self, text: str) -> None: ...
    def queue_task(self, instruction: str, goal_image: _Jpeg = b"", priority: float = 0,
                   name: str = "") -> int:
        """It begins when those before it have ended, with no stop between."""
    def insert_task(self, instruction: str, goal_image: _Jpeg = b"", priority: float = 0,
                    name: str = "") -> int:
        """It begins now. The one that it interrupts is next."""
    def cancel_task(self, task: int) -> bool:
        """False if it has ended already."""
    def finish_task(self, task: int) -> None:
        """Does nothing unless it is the current one."""
    def set_priority(self, task: int, priority: float) -> None: ...
    def find_task(self, name: str) -> int:
        """The first open task with that name, or else the last that ended, or else 0."""
    def task_status(self, task: int) -> TaskStatus: ...
    def tasks(self) -> list[OpenTask]:
        """The current one first."""
    def boot(self) -> int:
        """With a new one, all earlier tasks have been lost."""
    def on_task_end(self, listener: Callable[[TaskStatus], object] | None) -> None:
        """`listener` hears once of each task's end, on a thread of its own."""
    def on_answer(self, listener: Callable[[Answer], object] | None) -> None:
        """On the same thread. If it falls a thousand behind, it misses some that are not done."""
    def set_model(self, version: str, fallback: str = "") -> None:
        """Only `version` may plan, or `fallback` while that is absent or fails. Empty: any."""
    def set_radio(self, cell: str, mbit_s: float = 0) -> None:
        """Its radio cell and bit rate, if this computer has no Wi-Fi card to tell them."""
    def set_battery(self, percent: float, charging: bool = False) -> None:
        """For the fleet manager of the config's [vda5050]. A reading lasts a minute."""
    def set_local_stop(self, stop: bool) -> None:
        """Brakes from the next tick until it is released."""
    def set_hold(self, hold: bool) -> None:
        """The same, but no fault: for giving way in traffic."""
    def restraints(self) -> list[str]:
        """Each hold, limit and fault that stands, and whose it is."""
    def set_speed_limit(self, m_s: float) -> None:
        """math.inf lifts it. It outlasts a restart."""
    def clear_fault(self) -> None:
        """Ends the halt of a base that ran faster than it was told. No restart does."""
    def state(self) -> State: ...
    def halt(self) -> Halt | None:
        """Why it is halted or held. A parked robot may have a reason too."""
    def halts(self) -> list[Halt]:
        """That reason, and then each other that stood at the last tick."""
    def reload_key(self) -> None:
        """Takes a rotated key from the same file. On RuntimeError the old key stays."""

_Order = dict[str, Any]
_Orders = list[_Order]

class DeskError(RuntimeError):
    """A robot could not be seen, taken over or handed back."""

class Picture:
    @property
    def jpeg(self) -> bytes: ...
    @property
    def age(self) -> float:
        """At most so many seconds, as of now."""

class Desk:
    """Looks at one robot at a time and drives it, as `leash desk` does. See docs/takeover.md.

    Bad input raises ValueError. Closing a desk leaves a robot that it has taken standing.
    """
    def __init__(self, key: str | os.PathLike[str], relays: Sequence[str] = ()) -> None: ...
    def queue(self, *, timeout: float = 5.0) -> list[dict[str, Any]]:
        """The `robot`, `why` and `waited_s` of each that waits for a person, the longest first."""
    def mute_relays(self) -> list[str]:
        """Those that do not answer. The queue has their robots only as they last were."""
    def watch(self, robot: str, *, timeout: float = 5.0) -> None:
        """Turns to that robot."""
    def picture(self, *, timeout: float = 5.0) -> Picture:
        """The newest, once there is one that this has not returned before."""
    def take(self, *, why: str, top_speed: float = 0.5, from_others: bool = False,
             timeout: float = 5.0) -> None: ...
    def drive(self, picture: Picture, v: float, w: float) -> bool:
        """Pass the picture that the person sees. The command lapses 0.5 s after its capture.

        False if this desk may not drive by that picture, so that nothing was sent.
        """
    def hand_back(self, *, timeout: float = 5.0) -> None: ...
    def state(self) -> dict[str, Any]: ...
    def close(self) -> None: ...
    def __enter__(self) -> Desk: ...
    def __exit__(self, *args: object) -> None: ...

class OrderError(RuntimeError):
    """The order is not durable, or not every robot was seen to obey. It may still be in force."""
    result: Any

class Operator:
    """Gives a fleet orders, as `leash order` does. See docs/orders.md.

    Each call blocks, and returns what that command's --json prints. Bad input raises ValueError,
    and changes nothing.
    """
    def __init__(self, key: str | os.PathLike[str], relays: Sequence[str] = ...) -> None: ...
    def hold(self, *, why: str, all: bool = False, site: str | None = None,
             robots: Sequence[str] | None = None, percent: float | None = None,
             area: Sequence[float] | None = None, wait: bool = False,
             timeout: float = 10) -> _Order:
        """Brakes the robots to rest, until it is lifted. It is not an emergency stop."""
    def limit(self, m_s: float, *, why: str, all: bool = False, site: str | None = None,
              robots: Sequence[str] | None = None, percent: float | None = None,
              area: Sequence[float] | None = None, wait: bool = False,
              timeout: float = 10) -> _Order: ...
    def record(self, mb: float, *, why: str, all: bool = False, site: str | None = None,
               robots: Sequence[str] | None = None, percent: float | None = None,
               area: Sequence[float] | None = None, timeout: float = 10) -> _Order:
        """Each robot keeps its frames as clips, until it has kept so many MB."""
    def model(self, version: str, fallback: str = "", force: bool = False, *, why: str,
              all: bool = False, site: str | None = None, robots: Sequence[str] | None = None,
              percent: float | None = None, area: Sequence[float] | None = None,
              wait: bool = False, timeout: float = 10) -> _Order:
        """It takes the place of each robot's own pin, and of any earlier order's."""
    def clear(self, *, why: str, all: bool = False, site: str | None = None,
              robots: Sequence[str] | None = None, percent: float | None = None,
              area: Sequence[float] | None = None, wait: bool = False,
              timeout: float = 10) -> _Order:
        """Clears the faults that the robots' bases have now. It always waits."""
    def lift(self, id: str, *, why: str = "", force: bool = False,
             timeout: float = 10) -> _Order: ...
    def repeat(self, id: str, *, wait: bool = False, timeout: float = 10) -> _Order:
        """Takes an order to each site that lacks it."""
    def list(self, *, history: bool = False, timeout: float = 10) -> _Orders: ...
