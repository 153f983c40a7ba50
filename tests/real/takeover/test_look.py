"""`leash look`."""
from rig import FRAME, wait_for
from rig.orders import Desk, serve

PIXELS = """
import numpy
def camera(captured):
    pixels = numpy.random.randint(0, 256, (48, 64, 3), numpy.uint8)
    robot.add_frame(captured, pixels, [x, y, yaw, v, w, number], format="rgb8")
"""


def look(site, robot, *more, key="ana.key"):
    (site.folder / "seen.jpg").unlink(missing_ok=True)
    return site.leash("look", robot, "--out", "seen.jpg", "--key", key,
                      "--relay", site.dialled[0], *more)


def seen(site):
    return (site.folder / "seen.jpg").read_bytes()


def shows_picture(site, robot):
    return wait_for(lambda: look(site, robot.name).returncode == 0, 30) and seen(site)


def test_a_robot_is_seen_in_any_state_and_logs_who_looked(make_site):
    site = make_site(relays=2)
    site.issue("ana", "operator")
    robot = site.robot(task="")
    assert shows_picture(site, robot)[:100] == FRAME.read_bytes()[:100]  # Parked, with no server.
    serve(site)
    robot.do("robot.set_task('go')")
    assert shows_picture(site, robot.drives())
    Desk(site).give("hold", "--all", "--wait")
    assert shows_picture(site, robot)

    robot.do("camera = lambda captured: None")
    assert wait_for(lambda: look(site, robot.name).returncode == 4, 30)
    assert seen(site).startswith(b"\xff\xd8")
    assert "has no newer one" in look(site, robot.name).stderr
    assert robot.exit() == 0
    assert "ana looked through its camera" in site.leash("log", "show", robot.log).stdout


def test_pixels_that_no_relay_asked_for_are_encoded_for_a_look(site):
    site.issue("ana", "operator")
    robot = site.robot(task="", setup=PIXELS)
    first = shows_picture(site, robot)
    assert first.startswith(b"\xff\xd8")
    assert wait_for(lambda: shows_picture(site, robot) != first, 30)


def test_what_cannot_be_seen_is_refused_in_plain_words(make_site):
    site, other = make_site(), make_site(relays=0)
    site.issue("ana", "operator")
    other.issue("eve", "operator")
    robot, blind = site.robot(), site.robot(setup="camera = lambda captured: None")
    assert shows_picture(site, robot)

    def refused(status, words, *arguments, **key):
        done = look(site, *arguments, **key)
        assert not (site.folder / "seen.jpg").exists()
        return done.returncode == status and words in done.stderr

    assert wait_for(lambda: refused(2, "no relay hears a robot named robot-9", "robot-9"), 30)
    assert refused(2, "is no robot's name", "robot 1")
    assert refused(2, "issue one with --role operator", robot.name, key="robot-1.key")
    assert refused(2, "does not accept the key of eve", robot.name, "--timeout", 60,
                   key=other.folder / "eve.key")
    assert wait_for(lambda: refused(5, "camera", blind.name, "--timeout", 1), 30)
    robot.kill()
    assert wait_for(lambda: refused(5, "has been silent", robot.name, "--timeout", 1), 30)
