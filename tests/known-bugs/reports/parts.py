"""What several scripts here share."""
import subprocess
from pathlib import Path

from rig import ROOT, run


def sensor(site, *words):
    """Starts sensor_node.cpp. Make a RosRobot first, which builds the messages."""
    if not (site.folder / "sensor_node").exists():
        run("g++", "-std=c++17", "-pthread", "-w", "-I.", "-I", ROOT,
            Path(__file__).with_name("sensor_node.cpp"), "messages.o", "-lddsc", "-o",
            "sensor_node", cwd=site.folder)
    return site.spawn("sensor", site.folder / "sensor_node", *words, stdin=subprocess.PIPE)


def own_names(site):
    """Gives the file that alone answers look-ups. Call isolate(mounts=True) first."""
    hosts = site.write("hosts", "")
    run("mount", "--bind", hosts, "/etc/hosts")
    run("mount", "--bind", site.write("nsswitch.conf",
                                      "passwd: files\ngroup: files\nhosts: files\n"),
        "/etc/nsswitch.conf")
    return hosts
