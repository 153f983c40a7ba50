"""cases.py CASE CONFIG. The model's plans all say 0.5 m/s."""

import collections
import contextlib
import ctypes
import multiprocessing
import os
import re
import select
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import unittest
from pathlib import Path

import leash

CONFIG = Path(sys.argv[2])
CONFIG.write_text(CONFIG.read_text().replace("expire_after_ms = 1500", "expire_after_ms = 700"))
SO_TIMESTAMP = 29
ONE_CODE = b"\1" + bytes(16)
SHELF = (b"\xff\xd8\xff\xdb\0\x43\0" + b"\1" * 64  # A grey JPEG, of 8 by 8 pixels.
         + b"\xff\xc0\0\x0b\x08\0\x08\0\x08\1\1\x11\0\xff\xc4\0\x26\0" + ONE_CODE + b"\x10"
         + ONE_CODE + b"\xff\xda\0\x08\1\1\0\0\x3f\0\x3f\xff\xd9")
expect = unittest.TestCase()
Command = collections.namedtuple("Command", "arrived v w valid_until accept_by")


def hold_the_interpreter():
    ctypes.PyDLL(None).usleep(1_000_000)  # PyDLL keeps the lock.


def eventually(condition):
    give_up = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < give_up
        time.sleep(0.01)


def parse(arrived, line):
    v, w, valid_until_us, accept_by_us = map(float, line.split())
    return Command(arrived, v, w, valid_until_us / 1e6, accept_by_us / 1e6)


class Controller:
    """It obeys both deadlines."""

    def __init__(self):
        self.offered, self.taken = [], [Command(0, 0, 0, 0, 0)]

    def take(self, command):
        self.offered.append(command)
        if command.arrived <= command.accept_by:
            self.taken.append(command)

    def base(self):
        inlet, outlet = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        outlet.bind(("127.0.0.1", 0))
        outlet.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        inlet.connect(outlet.getsockname())
        wall_offset = time.time() - leash.now()

        def read():  # The kernel notes when each came.
            while True:
                line, ((_, _, stamp),), _, _ = outlet.recvmsg(256, 64)
                seconds, us = struct.unpack("ll", stamp)
                self.take(parse(seconds + us / 1e6 - wall_offset, line))
        in_background(read)
        return leash.descriptor_base(inlet, obeys_deadlines=True)

    def speeds(self, now):
        last = self.taken[-1]
        left = max(0, min(1, 1 - (now - last.valid_until) / 0.125))
        return last.v * left, last.w * left

    def cruises(self):
        since = leash.now()
        eventually(lambda: self.taken[-1].arrived > since and self.taken[-1].v == 0.5)

    def check_ramps(self):
        for last, command in zip(self.taken, self.taken[1:]):
            stood = command.arrived > last.valid_until + 0.125
            assert command.v <= (0 if stood else last.v) + 0.030001, \
                f"BROKEN PROMISE: {last}, and then {command}"


@contextlib.contextmanager
def driving(controller, base, notice=None):
    with leash.Robot(CONFIG, base, notice) as robot:
        working = True

        def look():
            while working:
                now = leash.now()
                robot.add_frame(now, b"a picture")
                robot.add_odometry(now, *controller.speeds(now))
                time.sleep(1 / 15)
        camera = threading.Thread(target=look)
        camera.start()
        try:
            yield robot
        finally:
            working = False
            camera.join()


def in_background(work):
    threading.Thread(target=work, daemon=True).start()


@contextlib.contextmanager
def odometry_coming(controller, robot):
    """For a robot that closes. Without it, no zero follows a stall in the last brake."""
    def report():
        while not done.wait(1 / 15):
            robot.add_odometry(now := leash.now(), *controller.speeds(now))
    done, encoders = threading.Event(), threading.Thread(target=report)
    encoders.start()
    try:
        yield
    finally:
        done.set()
        encoders.join()


def needs_calm(start, end):
    """One stall between these times voids the trial: see tools/witness.py."""
    with open(os.environ.get("LEASH_WITNESS", os.devnull), "a") as record:
        print("delicate", 0, start, end, file=record)


def held_with_a_descriptor():
    controller = Controller()
    with driving(controller, controller.base()) as robot:
        robot.set_task("go")
        for _ in range(3):
            controller.cruises()
            began = leash.now()
            # After a stall it sends nothing until odometry shows rest, and the wheels brake alone.
            needs_calm(began, began + 1)
            hold_the_interpreter()
            controller.cruises()
            last = [one for one in controller.taken if one.arrived < began + 1][-1]
            assert last.v == 0, "with no frames, the lease runs out"
    assert all(one.arrived < one.accept_by + 0.1 for one in controller.offered)
    assert len(controller.taken) > 150
    controller.check_ramps()


def stalled_reader():
    controller = Controller()
    outlet, inlet = os.pipe()
    lines_at_once = []

    def read():
        while True:
            lines = os.read(outlet, 4096).splitlines()
            lines_at_once.append(len(lines))
            for line in lines:
                controller.take(parse(leash.now(), line))
    in_background(read)
    with driving(controller, leash.descriptor_base(inlet, obeys_deadlines=True)) as robot:
        robot.set_task("go")
        controller.cruises()
        hold_the_interpreter()
        controller.cruises()
    assert max(lines_at_once) == 1
    controller.check_ramps()


def tasks():
    controller = Controller()
    ends, answers, notices = [], [], []
    CONFIG.with_name("goal").write_bytes(SHELF)
    with (contextlib.ExitStack() as until_closed,
          driving(controller, controller.base(), notices.append) as robot):
        robot.on_task_end(lambda end: ends.append((end.id, robot.task_status(end.id).state.name)))
        robot.on_answer(answers.append)
        first = robot.queue_task("to the shelf", bytearray(SHELF), priority=2)
        second = robot.queue_task("to the dock")
        controller.cruises()
        robot.set_hold(True)
        eventually(lambda: robot.state() == leash.State.HELD and controller.taken[-1].v == 0)
        urgent = robot.insert_task("arrive at the spill")
        refused = robot.insert_task("x" * 5000)
        assert "over the limit" in robot.task_status(refused).reason
        assert robot.cancel_task(second)
        assert [(task.id, task.priority) for task in robot.tasks()] == [(urgent, 0), (first, 2)]
        robot.set_hold(False)
        eventually(lambda: robot.task_status(first).state == leash.TaskState.CURRENT)
        controller.cruises()
        until_closed.enter_context(odometry_coming(controller, robot))
    assert ends == [(refused, "REFUSED"), (second, "CANCELLED"), (urgent, "DONE"),
                    (first, "DROPPED")], ends
    assert [answer.task for answer in answers if answer.done] == [urgent]
    assert "model_version='v1'" in repr(answers[0])
    assert 0 < leash.now() - answers[-1].captured < 60
    assert any("over the limit" in notice for notice in notices)
    eventually(lambda: controller.taken[-1].v == 0)


def start_driving(controller, notice=None):
    robot = leash.Robot(CONFIG, controller.base(), notice)
    robot.on_answer(lambda answer: None)
    robot.set_task("go")
    while controller.taken[-1].v < 0.5:
        now = leash.now()
        robot.add_frame(now, b"a picture")
        robot.add_odometry(now, *controller.speeds(now))
        time.sleep(1 / 15)
    return robot


def two_closers():
    controller = Controller()
    robot = start_driving(controller)
    with odometry_coming(controller, robot):
        in_background(robot.close)
        with contextlib.suppress(RuntimeError):
            eventually(lambda: robot.state() is None)
        robot.close()
    leash.Robot(CONFIG, Controller().base()).close()  # The folder is free.
    eventually(lambda: controller.taken[-1].v == 0)


def driver_in_a_daemon():
    def work():
        forks = multiprocessing.get_context("fork")
        driver = forks.Process(target=time.sleep, args=[60], daemon=True)
        driver.start()
        robot = start_driving(Controller())
        robot.on_task_end(lambda _: print(driver.is_alive(), file=said.open("w"), flush=True))
        if sys.argv[3] == "beside a thread":
            threading.Thread(target=select.select, args=([driver.sentinel], [], [])).start()
    said = CONFIG.with_name("said")
    if len(sys.argv) == 3:
        for where in "main", "worker", "beside a thread":
            subprocess.run([sys.executable, *sys.argv, where], check=True)
            assert said.read_text() == "True\n", where
            said.unlink()
    elif sys.argv[3] == "main":
        multiprocessing.get_logger()  # That moves its exit handler ahead of Leash's.
        work()
    else:
        multiprocessing.get_context("fork").Process(target=work).start()


def a_workers_thread_waits_for_its_daemon():
    def work():
        camera = forks.Process(target=time.sleep, args=[100], daemon=True)
        camera.start()
        start_driving(Controller())
        threading.Thread(target=select.select, args=([camera.sentinel], [], [])).start()
    forks = multiprocessing.get_context("fork")
    worker = forks.Process(target=work)
    worker.start()
    worker.join(60)
    assert worker.exitcode == 0


def in_a_worker():
    def work():
        robot = start_driving(Controller())

        def outlast():
            threading.main_thread().join()
            expect.assertRaisesRegex(RuntimeError, "closed", robot.state)
            closed.set()
        threading.Thread(target=outlast).start()
    forks = multiprocessing.get_context("fork")
    closed = forks.Event()
    worker = forks.Process(target=work)
    worker.start()
    worker.join()
    assert worker.exitcode == 0 and closed.is_set()


def in_an_interrupted_worker():
    def work():
        signal.signal(signal.SIGINT, signal.default_int_handler)
        start_driving(Controller())
        os.kill(os.getpid(), signal.SIGINT)
        time.sleep(60)
    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()


def in_a_worker_after_another():
    start_driving(Controller()).close()
    said = CONFIG.with_name("said")

    def work():
        os.dup2(os.open(said, os.O_WRONLY | os.O_CREAT), 2)
        start_driving(Controller())
        eventually(lambda: "attached" in said.read_text())
    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()
    assert worker.exitcode == 0


def beside_forks():
    outlet, inlet = os.pipe()
    base = leash.descriptor_base(inlet, obeys_deadlines=True)

    def faults():
        threads = [path.read_text() for path in Path("/proc/self/task").glob("*/stat")]
        return [int(stat.split()[9]) for stat in threads if re.search("leash-(tick|watch)", stat)]

    def work():
        controller = Controller()

        def read():
            for line in os.fdopen(outlet):
                controller.take(parse(leash.now(), line))
        in_background(read)
        with driving(controller, base) as robot:
            robot.set_task("go")
            counts = []
            for _ in range(10):
                controller.cruises()
                counts.append(faults())
                if os.fork() == 0:
                    os._exit(0)
                assert os.wait()[1] == 0
        assert len(counts[0]) == 2, counts
        # A thread that takes no page fault cannot be made to wait. Its first use of a page is one.
        assert any(before == after for before, after in zip(counts, counts[1:])), counts
    worker = multiprocessing.get_context("fork").Process(target=work)
    worker.start()
    worker.join()
    assert worker.exitcode == 0


def blocked_notice():
    signal.alarm(60)
    masks = []

    def notice(_):
        masks.append(signal.pthread_sigmask(signal.SIG_BLOCK, []))
        threading.Event().wait()
    start_driving(Controller(), notice)
    eventually(lambda: masks)
    assert signal.SIGTERM in masks[0]


def block_a_listener(robot):
    signal.alarm(60)
    heard = threading.Event()
    robot.on_task_end(lambda _: (heard.set(), threading.Event().wait()))
    robot.set_task("again")
    heard.wait()


def blocked_listener_at_exit():
    block_a_listener(start_driving(Controller()))


def waking_listener_at_exit():
    def retry(_):
        while True:
            time.sleep(0.7)  # It next wakes after the exit has given up on it.
    signal.alarm(60)
    start_driving(Controller()).on_task_end(retry)


def waking_error_hook_at_exit():
    def retry(_):
        while True:
            time.sleep(0.7)
    signal.alarm(60)
    sys.unraisablehook = retry
    start_driving(Controller()).on_task_end(lambda _: 1 / 0)


def blocked_listener_at_close():
    def interrupt(*_):
        robot.close()
        raise KeyboardInterrupt

    def once_closing():
        with contextlib.suppress(RuntimeError):
            while True:
                robot.state()
                time.sleep(0.01)
        os.kill(os.getpid(), signal.SIGINT)
    robot = start_driving(Controller())
    block_a_listener(robot)
    signal.signal(signal.SIGINT, interrupt)
    in_background(once_closing)
    expect.assertRaises(KeyboardInterrupt, robot.close)
    robot.close()


def exit_while_starting():
    def retry():
        while True:
            with contextlib.suppress(RuntimeError):
                leash.Robot(CONFIG, base)
    base = Controller().base()
    if len(sys.argv) == 3:
        with leash.Robot(CONFIG, Controller().base()):  # It holds the folder.
            for _ in range(10):
                subprocess.run([sys.executable, *sys.argv, "child"], check=True)
    else:
        in_background(retry)
        time.sleep(0.05)


def never_closed():
    robot = start_driving(Controller())
    if os.fork() == 0:
        expect.assertRaisesRegex(RuntimeError, "closed", robot.state)
        sys.exit()
    assert os.wait()[1] == 0


def bad_input():
    refuses = expect.assertRaisesRegex
    outlet, inlet = os.pipe()
    refuses(ValueError, "its fields are", leash.descriptor_base, inlet, "{speed}")
    refuses(ValueError, "256 bytes", leash.descriptor_base, inlet, "{linear_m_s:300}")
    refuses(ValueError, "needs valid_until_us", leash.descriptor_base, inlet, "{linear_m_s}",
            obeys_deadlines=True)
    refuses(ValueError, "rest_speed", leash.descriptor_base, inlet, rest_speed=-1)
    for fd in [outlet, 999, CONFIG.open("a")]:
        refuses(ValueError, "open for writing", leash.descriptor_base, fd)
    refuses(RuntimeError, "carries no deadline", leash.Robot, CONFIG,
            leash.descriptor_base(inlet, "{linear_m_s} {angular_rad_s}"))
    refuses(RuntimeError, "cannot be 0", leash.Robot, CONFIG, leash.descriptor_base(inlet))
    CONFIG.write_text(CONFIG.read_text().replace("base_timeout_ms = 0", ""))
    refuses(RuntimeError, "base_timeout_ms", leash.Robot, CONFIG, leash.descriptor_base(inlet))

    base = leash.descriptor_base(inlet, obeys_deadlines=True)
    refuses(RuntimeError, "none.toml", leash.Robot, "none.toml", base)
    errors = []
    sys.unraisablehook = lambda error: errors.append(str(error.exc_value))
    with leash.Robot(CONFIG, base) as robot:
        refuses(ValueError, "another robot", leash.Robot, CONFIG, base)
        refuses(ValueError, "in seconds", robot.add_frame, float("nan"), b"a picture")
        refuses(TypeError, "add_frame", robot.add_frame, leash.now(), "text")
        robot.on_task_end(lambda _: robot.close())
        robot.set_task("")
        eventually(lambda: errors)
    assert "waits for callbacks" in errors[0]
    refuses(RuntimeError, "closed", robot.tasks)
    robot.add_frame(leash.now(), b"a picture from a thread that has yet to end")
    robot.close()


def interface():
    header = (Path(__file__).parents[2] / "include/leash/robot.h").read_text()
    robot = re.sub("//.*", "", header[header.index("class Robot {"):header.rindex("private:")])
    methods = set(re.findall(r" ([a-z_]+)\(", robot))
    assert len(methods) > 20 and not methods - set(dir(leash.Robot)), methods
    assert len(re.findall(r"\bk[A-Z]", robot)) == len(leash.State.__members__)
    # The rest are the binding library's own.
    allowed = CONFIG.with_name("allowed")
    allowed.write_text("leash\\.\\w+\\.__\\w+__\nleash\\.[A-Z]\\w+\n")
    subprocess.run([sys.executable, "-m", "mypy.stubtest", "leash", "--allowlist", allowed],
                   cwd=CONFIG.parent, check=True)


globals()[sys.argv[1]]()
