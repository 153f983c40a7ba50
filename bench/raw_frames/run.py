#!/usr/bin/python3
"""The processor time that a raw 720p frame costs a driving robot, through each interface.

It is that of all the robot's threads, less what the same robot takes on JPEGs. With clips, every
frame is encoded once. Without them, only those that the relay asks for are.
"""
import argparse
import importlib
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests/real"))
rig, ros, np, image = map(importlib.import_module, ("rig", "rig.ros", "numpy", "PIL.Image"))

PYTHON = """
import numpy as np
scene, top = np.fromfile("scene", np.uint8).reshape(-1, 1280, 3){}, 0
def camera(captured):
    global top
    top = (top + 1) % (len(scene) - 719)
    robot.add_frame(captured, scene[top:top + 720], [x, y, yaw, v, w], format="rgb8")
"""


def make_scene() -> Any:
    """Detail of every size, as in a photograph, and a sensor's noise. The camera pans down it."""
    random, rows = np.random.default_rng(1), 2000
    layers = (image.fromarray(random.integers(0, 256, (rows // size, 1280 // size, 3), np.uint8))
              for size in (1, 4, 8, 16, 32, 64, 128))
    total = sum(np.float32(layer.resize((1280, rows), image.BICUBIC)) - 128 for layer in layers)
    return np.uint8(np.clip(128 + total / 5, 0, 255))


def start(site: Any, interface: str, raw: bool, config: dict[str, str], model: Any) -> Any:
    if interface == "ROS":
        robot = ros.RosRobot(site, ros='image_type = "Image"' * raw, model=model, slots=8, **config)
        robot.camera.exit()
        robot.node().do(*(["raw", "scene"] if raw else ["camera", "scene.jpg"]))
        robot.stop_node(), robot.instruct()
        robot.catch_up()
        return robot.bridge
    site.server(model.url, slots=8)
    if interface == "C++":
        return site.spawn("robot", site.compile(Path(__file__).with_name("robot.cpp")),
                          site.robot_config("robot", **config), "scene" if raw else "scene.jpg")
    setup = PYTHON.format("[..., ::-1]" * (interface != "Python"))
    return site.robot(setup=setup if raw else 'jpeg = Path("scene.jpg").read_bytes()',
                      **config).process


def measure(interface: str, raw: bool, clips: bool, flags: argparse.Namespace) -> tuple[float, int]:
    """Milliseconds a frame, and the most megabytes."""
    site = rig.Site()
    try:
        scene = make_scene()
        scene.tofile(site.folder / "scene")
        image.fromarray(scene[:720]).reduce(2).save(site.folder / "scene.jpg", quality=80)
        config = {"top": 'camera = "sensor"' * raw,
                  "log": f"keep_days = 1\nclips_mb = {64 * clips}",
                  "rest": f"[pixels]\nwidth = {flags.width}\nheight = {flags.width}"}
        process = start(site, interface, raw, config, rig.Kserve(rig.slow(0.072, rig.steady(0.5))))
        own = Path(f"/proc/{process.pid}")
        spent = []
        for seconds in 3, flags.seconds:
            time.sleep(seconds)
            spent.append(sum(int(task.read_text().split()[0])
                             for task in own.glob("task/*/schedstat")))
        shown = site.leash("log", "show", next(site.folder.glob("*.log"))).stdout
        rig.need(shown.count(" starts") > flags.seconds, "the robot did not drive")
        kilobytes = int((own / "status").read_text().split("VmHWM:")[1].split()[0])
        return (spent[1] - spent[0]) / 1e6 / (15 * flags.seconds), kilobytes // 1000
    finally:
        site.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("interfaces", nargs="*", default=["C++", "Python", "Python-strided", "ROS"])
    parser.add_argument("--width", type=int, default=640, help="of the JPEGs")
    parser.add_argument("--seconds", type=int, default=10)
    flags = parser.parse_args()
    rig.isolate()
    for interface in flags.interfaces:
        base, _ = measure(interface, False, True, flags)
        for clips in True, False:
            ms, mb = measure(interface, True, clips, flags)
            print(f"{interface}, {'with' if clips else 'no'} clips: {ms - base:.2f} ms a frame "
                  f"over the {base:.2f} on JPEGs; {mb} MB", flush=True)


if __name__ == "__main__":
    main()
