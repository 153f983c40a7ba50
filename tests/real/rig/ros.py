"""leash-robot, and ROS 2 nodes on Cyclone DDS or Fast DDS, each a process. Call isolate() first,
since DDS finds every node of its network."""
import contextlib
import fcntl
import json
import os
import queue
import struct
import subprocess
import threading
import time
from pathlib import Path

from .basics import BUILD, ROOT, compile_cpp, need, now, run, wait_for
from .models import Kserve, slow, steady
from .network import new_network, own_network

HERE = Path(__file__).resolve().parent
STOP, RELEASE, HOLD, LIMIT = "/leash/stop", "/leash/release", "/leash/hold", "/speed_limit"
INSTRUCTION, TASK, STATUS = "/leash/instruction", "/leash/task", "/leash/task_status"
STATE = "/leash/state"


def _node_program(site, fast):
    program = site.folder / ("fast_node" if fast else "cyclone_node")
    if not program.exists():
        run("idlc", "-t", "-x", "final", "-n", "false", ROOT / "src/ros/dds/messages.idl",
            cwd=site.folder)
        run("gcc", "-c", "messages.c", cwd=site.folder)
        compile_cpp(HERE / "ros_node.cpp", program,
                    ["-std=c++17", "-I.", *["-DON_FAST_DDS"] * fast],
                    ["-lfastrtps", "-lfastcdr"] if fast else ["messages.o", "-lddsc"],
                    cwd=site.folder)
    return program


def _word(value):
    if isinstance(value, dict):
        value = json.dumps(value)
    if isinstance(value, str):
        return value.encode().hex()
    return str(int(value) if isinstance(value, bool) else value)


class Node:
    """See ros_node.cpp. Its publishers have ROS's default QoS unless told otherwise."""

    def __init__(self, site, fast, env, prefix):
        self.process = site.spawn("nodes", *prefix, _node_program(site, fast), env=env,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.lines = []
        threading.Thread(target=self._read, daemon=True).start()

    def _read(self):
        for line in self.process.stdout:
            self.lines.append(line.rstrip("\n").split(" ", 2))

    def do(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        return self

    def pub(self, topic, reliable=True, latched=False, depth=10, lease_ms=0):
        flag = "stop" in topic or topic == HOLD
        kind = "limit" if topic == LIMIT else "bool" if flag else "string"
        return self.do("pub", topic, kind, int(reliable), int(latched), depth, lease_ms)

    def match(self, topic):
        count = len(self.of("matched"))
        self.do("match", topic)
        need(wait_for(lambda: len(self.of("matched")) > count, 20), f"nobody reads {topic}")
        time.sleep(0.3)
        return self

    def say(self, topic, value):
        return self.do("say", topic, _word(value))

    def repeat(self, topic, hz, value):
        return self.do("repeat", topic, hz, _word(value))

    def listen(self, topic):
        return self.do("listen", topic, 1, 256)

    def of(self, kind):
        return [(float(line[0]), line[2]) for line in list(self.lines) if line[1:2] == [kind]]

    def heard(self, topic):
        return [json.loads(rest[len(topic):]) for _, rest in self.of("heard")
                if rest.startswith(topic + " ")]

    def signal(self, number):
        self.process.send_signal(number)

    def exit(self):
        self.process.stdin.close()
        self.process.wait(30)


class RosRobot:
    """A bridge with a base, a camera and a server that plans 0.5 m/s, but no stop node and no
    orders. `ros` is lines for that table, and `config` is as in Site.robot_config().
    A `controller` is the node under whose name the base listens."""

    def __init__(self, site, ros="", subnet=False, stamped=True, fast=False, model=None, slots=2,
                 controller="", **config):
        own_network()
        self.site, self.fast = site, fast
        self.env = {"NODE_SUBNET": "1"} if subnet else {}
        self.log = site.folder / "ros.log"
        site.server((model or Kserve(slow(0.03, steady(0.5)))).url, slots=slots)
        ros += '\ndiscovery = "subnet"\ndomain_id = 0' if subnet else ""
        ros += "" if stamped else '\ncommand_type = "Twist"'
        ros += f'\ncommand_topic = "{controller}/cmd_vel"' if controller else ""
        site.robot_config("ros", **{"limits": "base_timeout_ms = 50"} | config
                          | {"rest": f"{config.get('rest', '')}\n[ros]\n{ros}\n"})
        self.base = self.node().do("base", int(stamped), controller).listen(STATE).listen(STATUS)
        self.camera = self.node().do("camera", HERE / "large_frame.jpg")
        self.start()

    def start(self):
        self.said_before = len(self.said()) if hasattr(self, "bridge") else 0
        self.bridge = self.site.spawn("ros", BUILD / "leash-robot", "robot", "ros.toml")

    def stop(self):
        self.bridge.terminate()
        self.bridge.wait(30)

    def said(self):
        return self.site.said("ros")

    def node(self, env=None, prefix=()):
        return Node(self.site, self.fast, self.env | (env or {}), prefix)

    def stop_node(self, topic=STOP, env=None, prefix=(), **qos):
        return self.node(env, prefix).pub(topic, **qos).repeat(topic, 10, False)

    def instruct(self, text="go to aisle 7"):
        """A node that latches an instruction, so that each boot has a task."""
        return self.node().pub(INSTRUCTION, latched=True, depth=1).say(INSTRUCTION, text)

    def once(self, topic, value, **where):
        """As `ros2 topic pub --once`, with a keep-alive."""
        node = self.node(**where).pub(topic, latched=True).match(topic).say(topic, value)
        time.sleep(0.7)
        node.exit()

    def state(self):
        """The last that the robot has published."""
        return (self.base.heard(STATE) or [{"restraints": [], "catching_up": True}])[-1]

    def restraint(self, source):
        """Waits for one from that source."""
        found = wait_for(
            lambda: [each for each in self.state()["restraints"] if each["source"] == source], 15)
        assert found, f"nothing from {source} in {self.state()}: {self.said()}"
        return found[0]

    def catch_up(self):
        """Waits until it takes releases, after a start."""
        need(wait_for(lambda: "every node has had time" in self.said()[self.said_before:], 30),
             self.said())

    def commands(self, start=0, end=float("inf")):
        """The (time, v, w, age) that reached the base."""
        return [(at, *map(float, rest.split())) for at, rest in self.base.of("cmd")
                if start <= at < end]

    def metres(self, *span):
        return sum(abs(command[1]) for command in self.commands(*span)) * 0.02

    def top_speed(self, *span):
        return max((command[1] for command in self.commands(*span)), default=0)

    def drives(self, seconds=30, speed=0.2):
        start = now()
        return wait_for(lambda: self.top_speed(start) >= speed, seconds)

    def rests(self):
        """Waits until it has had only zeros for a second."""
        return wait_for(
            lambda: len(self.commands(now() - 1)) > 10 and self.top_speed(now() - 1) == 0, 15)

    def watch(self, seconds):
        """The metres that it drives in that time."""
        start = now()
        time.sleep(seconds)
        return self.metres(start)


class WallClock:
    """The wall clock of the processes that are given `env`. The machine's own is not touched."""

    def __init__(self, site):
        self.file, self.offset_ns = site.write("wall_clock", "\0" * 8), 0
        run("gcc", "-O1", "-shared", "-fPIC", HERE / "stepped_clock.c", "-o", f"{self.file}.so")
        self.env = {"LD_PRELOAD": f"{self.file}.so", "STEP_FILE": str(self.file)}

    def step(self, seconds):
        self.offset_ns += round(seconds * 1e9)
        with open(self.file, "r+b") as file:
            file.write(struct.pack("q", self.offset_ns))


class Radio:
    """A second computer, behind a radio whose faults a test sets. `there` runs a command on it."""
    delay = 0  # Towards the robot.
    delays_only_data = False
    deaf = False  # All that goes the other way is lost.

    def __init__(self, site):
        need(os.access("/dev/net/tun", os.W_OK), "there is no /dev/net/tun")
        holder, self.there = new_network(site, "radio")
        self.near, self.far, self.air = self._tap("near"), self._tap("far"), queue.Queue()
        run("ip", "link", "set", "far", "netns", holder.pid)
        for prefix, name, host in ([], "near", 1), (self.there, "far", 2):
            run(*prefix, "ip", "address", "add", f"10.200.0.{host}/24", "dev", name)
            run(*prefix, "ip", "link", "set", name, "up")
        for work in self._take, self._give, self._answer:
            threading.Thread(target=self._quietly, args=[work], daemon=True).start()
        time.sleep(1.5)  # Until the link counts as running.

    @staticmethod
    def _quietly(work):
        with contextlib.suppress(OSError):  # The other computer has ended.
            work()

    @staticmethod
    def _tap(name):
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, 0x400454CA, struct.pack("16sH", name.encode(), 0x1002))  # TUNSETIFF
        return device

    def _take(self):
        while packet := os.read(self.far, 2000):
            # DDS takes data on odd UDP ports.
            if self.delays_only_data and not (packet[23] == 17 and packet[37] % 2):
                os.write(self.near, packet)
            else:
                self.air.put((now() + self.delay, packet))

    def _give(self):
        for due, packet in iter(self.air.get, None):
            time.sleep(max(0, due - now()))
            os.write(self.near, packet)

    def _answer(self):
        while packet := os.read(self.near, 2000):
            if not self.deaf:
                os.write(self.far, packet)
