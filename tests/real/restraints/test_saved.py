"""What a robot in Python saves of its restraints."""
import shutil
from time import sleep

from rig import Kserve, isolate, now, run, slow, steady, wait_for
from rig.verdicts import promise


def driving_robot(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    return site.robot().drives()


def test_a_hold_outlasts_a_kill_and_the_logs_folder(site):
    robot = driving_robot(site)
    robot.do("robot.set_hold(True)")
    assert wait_for((robot.log / "held").exists, 10)
    robot.kill()
    shutil.rmtree(robot.log)
    killed = now()
    robot.start()
    assert robot.do("robot.restraints()") == ["a hold from the robot's own software"]
    assert wait_for(lambda: len(robot.ticks(killed)) > 150, 20)
    with promise():
        assert robot.metres(killed) == 0
    robot.do("robot.set_hold(False)")
    robot.drives()
    assert robot.do("robot.restraints()") == []
    robot.exit()
    shown = site.leash("log", "show", robot.log).stdout
    assert "it is held (a hold from the robot's own software)" in shown


def test_a_robot_halts_while_its_limit_cannot_be_saved(make_site):
    """With no file left to give, the disk still takes what is added to the log."""
    isolate(network=False, mounts=True)
    site = make_site()
    disk = site.folder / "disk"
    disk.mkdir()
    run("mount", "-t", "tmpfs", "-o", "nr_inodes=64", "none", disk)
    (disk / "log").mkdir()
    (site.folder / "robot-1.log").symlink_to(disk / "log")
    (site.folder / "robot-1.log.restraints").write_text("in the way")
    robot = driving_robot(site)
    run("sh", "-c", "for i in $(seq 64); do touch filler-$i; done; true", cwd=disk)
    robot.do("robot.set_speed_limit(0.2)")
    assert wait_for(lambda: "cannot be saved" in robot.said(), 15), robot.said()
    sleep(0.5)
    halted = now()
    sleep(2)
    assert robot.metres(halted) == 0
    run("sh", "-c", "rm filler-*", cwd=disk)
    robot.drives()
    assert (robot.log / "speed_limit=0.2").exists()
    run("umount", "--lazy", disk)
