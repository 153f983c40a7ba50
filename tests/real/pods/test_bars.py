"""A robot under whose frames GPUs crash is barred, but not for longer than the evidence holds."""
import threading
import time

from rig import Kserve, steady, wait_for


def start_fleet(site, crashes_on, await_reload):
    """The first of three robots, on six GPUs."""
    def gpu():
        def reload():
            await_reload()
            model.ready = 200

        def policy(inputs):
            time.sleep(0.08)
            if model.ready == 200 and crashes_on(inputs["prompt"][0]):
                model.ready = 503
                threading.Thread(target=reload, daemon=True).start()
            if model.ready != 200:
                raise OSError("The connection closes with no reply.")
            return {"actions": steady(0.5)}

        model = Kserve(policy)
        return model.url

    site.server([gpu() for _ in range(6)])
    robots = [site.robot(task) for task in ("go home", "go out", "go on")]
    return [robot.drives() for robot in robots][0]


def test_a_second_bar_ends_for_a_sound_task(site):
    odd = start_fleet(site, lambda task: task.startswith(b"crash"), lambda: time.sleep(2))
    for task in "crash 1", "crash 2":
        odd.do(f"robot.set_task({task!r})")
        assert wait_for(lambda: f'for now; its task is "{task}"' in site.status().stdout, 30)
    odd.do("robot.set_task('go home')")
    odd.drives()


def test_a_sound_robot_whose_calls_meet_crashes_drives_once_the_gpus_are_back(site):
    unlucky, mended = threading.Event(), threading.Event()
    odd = start_fleet(site, lambda task: unlucky.is_set() and task == b"go home", mended.wait)
    unlucky.set()
    assert wait_for(lambda: "waits for their return" in site.status().stdout, 30)
    unlucky.clear()
    mended.set()
    odd.drives()
