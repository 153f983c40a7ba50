"""`leash order record`. tests/archive/clips_test.cpp has the budgets and the full disks."""
import json

from rig import wait_for
from rig.orders import Desk, serve

# A frame of 100 kB, so that a megabyte is soon spent.
LARGE = "jpeg = jpeg[:2] + (b'\\xff\\xfe\\xc3\\x52' + 50000 * b'x') * 2 + jpeg[2:]"


def order_in_status(site):
    return (json.loads(site.status("--json").stdout or "{}").get("orders") or [{}])[0]


def bytes_of_clips(folder):
    return sum(clip.stat().st_size for clip in folder.glob("*.leashclip"))


def test_chosen_robots_record_up_to_the_budget_and_status_says_when_that_ends(site):
    desk = Desk(site)
    serve(site)
    site.issue("robot-1", "robot")
    archive = site.archive()
    chosen = site.robot("", LARGE, log=archive.line + "\narchive_kb_s = 5000")
    no_clips, other = site.robot(), site.robot(log="keep_days = 1")
    other.drives(1)
    assert desk.run("record", "0", "--all", "--why", "x").returncode == 2
    given = desk("record", "6", "--robots", "robot-[12]", "--why", "new shelves")
    assert given.items() >= {"verb": "record", "mb": 6}.items() and "m_s" not in given
    first_word = wait_for(lambda: (one := order_in_status(site)).get("not_obeying") and one, 30)
    assert first_word["not_obeying_robots"] == ["robot-2"]
    assert wait_for(lambda: "6 MB are left" in order_in_status(site).get("words", ""), 30)
    assert no_clips.drives() and chosen.do("robot.restraints()") == []
    assert bytes_of_clips(chosen.log) == 0, "a parked robot spends nothing"

    chosen.do("robot.set_task('go')")
    assert wait_for(lambda: "ends after about" in order_in_status(site).get("words", ""), 30)
    assert wait_for(lambda: "ENDED" in order_in_status(site).get("words", ""), 30)
    assert chosen.drives().exit() == 0
    kept = bytes_of_clips(chosen.log)
    assert 5.7e6 < kept <= 6e6 and bytes_of_clips(other.log) == 0
    chosen.start(setup=LARGE)
    assert chosen.drives().exit() == 0
    assert bytes_of_clips(chosen.log) == bytes_of_clips(archive.log_of(chosen)) == kept
    listed = site.leash("log", "clips", archive.folder).stdout
    assert f"recording: {given['id']} by night-shift: new shelves" in listed
    assert "cut short" not in listed


def test_status_tells_of_an_incident_that_the_budget_left_without_a_clip(site):
    serve(site)
    robot = site.robot(setup=LARGE, log="keep_days = 1\nclips_gb_a_day = 0.001").drives()
    robot.do("robot.mark('first')")
    assert wait_for(lambda: bytes_of_clips(robot.log) > 300_000, 30)
    robot.do("robot.mark('second')")
    assert wait_for(lambda: "lacks 1 clip" in site.status().stdout, 30)


def test_a_robot_obeys_more_orders_to_record_than_it_reports_on(site):
    def standings():
        return [order["standing"] for order in json.loads(site.status("--json").stdout)["orders"]]

    desk = Desk(site)
    serve(site)
    site.robot(log="keep_days = 1").drives()
    for _ in range(5):
        desk.give("record", 50, "--all")
    assert wait_for(lambda: standings() == ["obeyed"] * 5, 30), standings()
