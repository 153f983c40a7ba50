"""Only a robot knows where it is, and every answer about an area goes by its word."""
import json
import shutil

from rig import get, now, wait_for
from rig.orders import Desk, serve
from rig.verdicts import promise

LATE_CAMERA = """
lag, track = 0.25, [(0, 0.0)]
def camera(captured):
    then = max(one for one in track[-50:] + track[:1] if one[0] <= captured)[1]
    robot.add_frame(captured, jpeg, [then, y, yaw, v, w, number])
def note(kind, *what, note=note):
    track.append((leash.now(), x))
    note(kind, *what)
"""


def with_state(state):
    return f"camera = lambda captured: robot.add_frame(captured, jpeg, {state})"


def test_a_robot_that_passes_odometry_stands_under_an_areas_hold_after_a_restart(site):
    desk = Desk(site)
    serve(site, m_s=1.0)
    robot = site.robot().drives(3.5)
    order = desk.give("hold", "--area=3,-5,12,5", "--wait")
    robot.exit()
    restarted = now()
    robot.start()  # It is still inside the area, and its x is 0 again.
    assert wait_for(lambda: len(robot.ticks(restarted)) > 200, 60)
    with promise():
        assert robot.metres(restarted) == 0
    assert order in robot.do("robot.restraints()")[0]
    assert wait_for(lambda: "1 of 1" in site.status().stdout, 15), site.status().stdout
    desk("lift", order)
    robot.drives()


def test_a_late_camera_takes_a_robot_no_deeper_into_a_held_area(site):
    Desk(site).give("hold", "--area=1.5,-5,50,5")
    serve(site, m_s=1.0)
    robot = site.robot(setup=LATE_CAMERA, on_map=True).drives()
    assert wait_for(lambda: robot.do("robot.state().name == 'HELD' and v == 0"), 30)
    assert 1 < robot.do("x") < 1.8


def test_a_restart_frees_no_robot_that_is_held_with_a_frozen_position(site):
    frozen = with_state("[0, 0, yaw, v, w, number]")
    Desk(site).give("hold", "--area=2,-5,50,5")
    serve(site, m_s=1.0)
    robot = site.robot(setup=frozen, on_map=True).drives()
    assert wait_for(lambda: robot.do("robot.state().name == 'HELD' and v == 0 and x > 1.5"), 60)
    robot.exit()
    restarted = now()
    robot.start(setup=frozen)
    assert wait_for(lambda: len(robot.ticks(restarted)) > 200, 60)
    with promise():
        assert robot.metres(restarted) == 0
    assert "its position was frozen before the restart" in robot.said()
    robot.do(with_state("[x - 5, y, yaw, v, w, number]"))
    robot.drives()


def test_nor_does_a_kill_as_it_drives(site):
    frozen = with_state("[0, 0, yaw, v, w, number]")
    Desk(site).give("hold", "--area=100,-5,150,5")
    serve(site, m_s=1.0)
    robot = site.robot(setup=frozen, on_map=True).drives(2)
    assert wait_for((robot.log / "frozen_position").exists, 20)
    assert robot.do("x") < 90
    robot.kill()
    robot.start(setup=frozen)
    assert wait_for(lambda: "its position was frozen before the restart" in robot.said(), 30)


def test_an_area_counts_the_robots_that_it_binds_and_a_lost_one_has_no_place(site):
    desk, page = Desk(site), site.watch()
    serve(site)
    # The model takes no state as short as this, so that robot is parked at first.
    outside = site.robot(task="", setup=with_state("[x, y]"), on_map=True)
    lost = site.robot(on_map=True)

    def placed():
        status, body = get(page, "/robots.json")
        return status == 200 and [one["name"] for one in json.loads(body) if one["y_m"] == 0]
    lost.drives()
    assert wait_for(lambda: placed() == ["robot-1", "robot-2"], 15), placed()
    lost.do("robot.set_instruction('')"), lost.do(with_state("[]"))
    assert wait_for(lambda: placed() == ["robot-1"], 15), placed()
    given = desk("hold", "--area=500,500,510,510", "--why", "spill", "--wait")
    assert given["obeying"] == ["robot-2"]
    assert given["id"] in lost.do("robot.restraints()")[0]
    outside.do(with_state("[x, y, yaw, v, w, number]")), outside.do("robot.set_task('go')")
    outside.drives()


def test_status_names_an_order_that_a_robot_has_from_another_cluster(make_site):
    old, new = make_site(), make_site()
    serve(old, "1")
    robot = old.robot().drives()
    order = Desk(old).give("model", "nav/1", "--all", "--wait")
    robot.exit()
    serve(new, "2")
    shutil.copytree(robot.log, new.folder / robot.log.name)
    robot = new.robot()
    assert wait_for(lambda: f"leash order lift {order} --force" in new.status().stdout, 15)
    Desk(new)("lift", order, "--force")
    robot.drives()
