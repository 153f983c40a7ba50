"""A local stop in Python waits for no other thread's disk."""
from rig import ROOT, Kserve, run, slow, steady, wait_for


def test_a_stop_does_not_wait_for_a_key_that_is_being_read(site):
    site.server(Kserve(slow(0.05, steady(0.5))).url)
    run("gcc", "-shared", "-fPIC", ROOT / "tests/real/restraints/hung_key.c", "-o", "hung_key.so",
        cwd=site.folder)
    robot = site.robot(prefix=["env", "LD_PRELOAD=./hung_key.so"]).drives()
    hung = site.write("hung", "")
    robot.do("reload = threading.Thread(target=robot.reload_key); reload.start()")
    assert wait_for((site.folder / "reading").exists, 20)
    robot.do("robot.set_local_stop(True)")
    assert wait_for(lambda: robot.do("v") == 0, 20) and robot.do("reload.is_alive()")
    robot.process.stdin.close()
    hung.unlink()
    assert robot.process.wait(30) == 0
