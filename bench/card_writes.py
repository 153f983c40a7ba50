#!/usr/bin/python3
"""What a driving robot's card is sent in a day, as docs/logs.md gives it.

The log has a fresh ext4 file system to itself, whose block device does the counting. It needs root
and a loop device.
"""
import argparse
import importlib
import os
import sys
import time
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/real"))
rig: Any = importlib.import_module("rig")

# Pads the JPEG, with a comment, to a real camera's 24 kB.
CAMERA = r"""size = 24000 - len(jpeg)
jpeg = jpeg[:2] + b"\xff\xfe" + size.to_bytes(2, "big") + bytes(size - 2) + jpeg[2:]"""


def measure(site: Any, flags: argparse.Namespace) -> str:
    image, card = site.folder / "card.img", site.folder / "robot-1.log"
    card.mkdir()
    rig.run("truncate", "-s", "2G", image)
    rig.run("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
    rig.run("mount", "-o", "loop,noatime", image, card)
    device = os.stat(card).st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def counts() -> list[float]:
        rig.run("sync", "-f", card)
        sent = counters.read_text().split()
        records = sum(len(one.read_bytes().rstrip(b"\0")) for one in card.glob("*.leashlog"))
        return [rig.now(), int(sent[6]) * 512, int(sent[15]), records, len(robot.events("answer"))]

    try:
        site.server(rig.Kserve(rig.slow(flags.model_ms / 1e3, rig.steady(0.5))).url, slots=8)
        budget = f"images_gb_a_day = {flags.images_gb_a_day}" if flags.images_gb_a_day else ""
        robot = site.robot(setup=CAMERA, limits=f"expire_after_ms = {flags.expire_ms}",
                           log=f"keep_days = 1\nimages_mb = {flags.images_mb}\n{budget}\n"
                               "clips_mb = 256").drives()
        if flags.parked:
            robot.do('robot.set_instruction("")')
        time.sleep(21 if flags.mark else 8)
        before = counts()
        if flags.mark:
            robot.do("robot.mark()")
        time.sleep(flags.seconds)
        took, sent, flushes, records, plans = (b - a for a, b in zip(before, counts()))
    finally:
        rig.run("umount", "--lazy", card)
    return (f"{plans / took:.1f} plans and {flushes / took:.1f} flushes a second; a day has "
            f"{records / took * 86400e-6:.0f} MB of records, "
            f"and the device is sent {sent / took * 86400e-9:.2f} GB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model-ms", type=int, default=350)
    parser.add_argument("--expire-ms", type=int, default=500)
    parser.add_argument("--images-mb", type=int, default=64)
    parser.add_argument("--images-gb-a-day", type=float)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--parked", action="store_true")
    parser.add_argument("--mark", action="store_true", help="keep one clip meanwhile")
    flags = parser.parse_args()
    rig.isolate(network=False, mounts=True)
    site = rig.Site()
    try:
        print(measure(site, flags))
    finally:
        site.close()


if __name__ == "__main__":
    main()
