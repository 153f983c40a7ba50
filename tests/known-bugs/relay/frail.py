"""Three robots on six GPUs, which stay down once they have crashed."""
import time

from rig import Kserve, need, steady, wait_for
from script import start_site


def start_fleet(crashes_on):
    """The site, its first robot, and a list that gets the task of each crash."""
    def gpu():
        def policy(inputs):
            time.sleep(0.08)
            if model.ready == 200 and crashes_on(inputs["prompt"][0]):
                model.ready = 503
                crashes.append(inputs["prompt"][0])
            if model.ready != 200:
                raise OSError("The connection closes with no reply.")
            return {"actions": steady(0.5)}

        model = Kserve(policy)
        return model.url

    site, crashes = start_site(), []
    site.server([gpu() for _ in range(6)])
    robots = [site.robot(task) for task in ("go home", "go out", "go on")]
    return site, [robot.drives(1) for robot in robots][0], crashes


def await_bar(site):
    need(wait_for(lambda: "its task is" in site.status().stdout, 30), "the robot was not barred")
