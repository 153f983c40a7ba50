from rig import BUILD, run
from rig.ros import RosRobot


def test_the_bridge_neither_replaces_nor_calls_anything_inside_cyclone():
    """Ubuntu links Cyclone to call its own functions regardless, and its insides change."""
    symbols = [line.split()[-2:] for line in run("nm", "-D", BUILD / "leash-robot").splitlines()]
    cyclones = [(kind, name) for kind, name in symbols if name.startswith("dds")]
    assert cyclones and all(kind == "U" and name.startswith("dds_") for kind, name in cyclones)
    assert {"socket", "recvmsg", "sendmsg"} <= {name for kind, name in symbols if kind == "T"}


def test_sockets_that_a_setting_of_cyclones_adds_are_watched_too(site, monkeypatch):
    """Or else the robot's own stop node would be taken for another computer's."""
    monkeypatch.setenv("CYCLONEDDS_URI",
                       "<Compatibility><ManySocketsMode>many</ManySocketsMode></Compatibility>")
    robot = RosRobot(site)
    robot.stop_node(), robot.instruct()
    assert robot.drives(), robot.said()


def test_cyclones_own_file_may_choose_an_interface(site, monkeypatch):
    file = site.write("cyclonedds.xml", """<CycloneDDS><Domain id="any"><General><Interfaces>
        <NetworkInterface name="lo"/></Interfaces></General></Domain></CycloneDDS>""")
    with monkeypatch.context() as bridge_only:
        bridge_only.setenv("CYCLONEDDS_URI", f"file://{file}")
        robot = RosRobot(site)
    robot.stop_node(), robot.instruct()
    assert robot.drives(), robot.said()
