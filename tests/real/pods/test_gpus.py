"""One server before several GPUs, each of which is a process or a listener of its own."""
import signal
import sys
from pathlib import Path

import pytest

from rig import LEASH, ROOT, SMALL, Kserve, free_port, get, metrics, slow, steady, wait_for

FAR = "drive to x=900 y=0"
BATCHES = SMALL + "max_batch = 4\ntimeout_s = 2\n"


class Gpu:
    """The fake model, which batches."""

    def __init__(self, site):
        self.site, self.port = site, free_port()
        self.url = f"ws://127.0.0.1:{self.port}"
        self.start()

    def start(self):
        keys = "batch=4", "median_ms=30", "tail_share=0", "cancel_step_ms=0"
        self.process = self.site.spawn(
            f"gpu-{self.port}", LEASH, "fake-model", "openpi", "--port", self.port,
            *(word for key in keys for word in ("--set", key)))

    def stop(self, how):
        self.process.send_signal(how)
        if how == signal.SIGKILL:
            self.process.wait()

    def resume(self):
        if self.process.poll() is None:
            self.process.send_signal(signal.SIGCONT)
        else:
            self.start()


def serving(pod):
    return {name.split('"')[1] for name, value in metrics(pod.http).items()
            if name.startswith("leash_gpu_state") and 'state="serving"' in name and value == 1}


def frames(pod, gpu, outcome):
    return metrics(pod.http)[f'leash_gpu_frames_total{{gpu="{gpu.url}",outcome="{outcome}"}}']


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "hangs"])
def test_robots_drive_on_whichever_gpu_is_left(site, how):
    first, second, third = gpus = [Gpu(site) for _ in range(3)]
    pod = site.server([gpu.url for gpu in gpus], BATCHES)
    robots = [site.robot(FAR) for _ in range(2)]

    def drive_on(*left):
        assert wait_for(lambda: serving(pod) == {gpu.url for gpu in left}, 60), site.said(pod.name)
        before = sum(frames(pod, gpu, "answered") for gpu in left)
        for robot in robots:
            robot.drives(1)
        assert sum(frames(pod, gpu, "answered") for gpu in left) > before
        assert get(pod.http, "/readyz")[0] == 200

    drive_on(first, second, third)
    first.stop(how)
    second.stop(how)
    drive_on(third)
    assert frames(pod, third, "failed") == 0
    assert f"{first.url}: the model is out of service" in site.said(pod.name)
    assert f"{third.url}: the model is out of service" not in site.said(pod.name)
    assert wait_for(lambda: "2 of 3 GPUs are out of service" in site.status().stdout, 30)
    first.resume()
    third.stop(how)
    drive_on(first)


def test_a_gpu_that_reloads_plans_only_for_robots_that_may_have_its_version(site):
    def gpu():
        def policy(inputs):
            """A call keeps the version that it began with, as its reply does."""
            return slow(0.03, steady(0.5 if model.version == "v1" else -0.5))(inputs)

        model = Kserve(policy, "v1")
        return model

    def reload(model):
        model.version, model.load = "v2", "another"
        assert wait_for(lambda: f'{model.url}: the model is ready, at version "nav/v2"'
                        in site.said(pod.name), 60), site.said(pod.name)

    gpus = [gpu() for _ in range(3)]
    pod = site.server([each.url for each in gpus])
    old, new = (site.robot(top=f'model_version = "nav/{version}"') for version in ("v1", "v2"))
    old.drives()
    reload(gpus[0])
    old.drives(1)
    assert serving(pod) == {each.url for each in gpus}
    reload(gpus[1])
    new.drives(1)
    assert all(tick[1] >= 0 for tick in old.ticks()) and all(tick[1] <= 0 for tick in new.ticks())
    for robot, version in (old, "nav/v1"), (new, "nav/v2"):
        robot.exit()
        assert {row["model_version"] for row in robot.logged()} == {version}


def test_a_served_model_has_a_spare_connection_only_in_a_pod(site):
    def connections(port):
        rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
        return sum(row[1].endswith(f":{port:04X}") and row[3] == "01" for row in rows)

    ports = [free_port() for _ in range(3)]
    for port in ports:
        site.spawn(f"gpu-{port}", sys.executable, "-B", ROOT / "examples/policy.py", "--port", port)
    alone, *pooled = (f"ws://127.0.0.1:{port}" for port in ports)
    lone, pod = site.server(alone), site.server(pooled)
    assert wait_for(lambda: len(serving(pod)) == 2 and get(lone.http, "/readyz")[0] == 200, 60)
    assert wait_for(lambda: list(map(connections, ports)) == [1, 2, 2], 30)
    lone.terminate()
    site.robot(FAR).drives(1)


def test_check_tries_every_gpu_and_names_those_that_fail(site):
    urls = [f"http://127.0.0.1:{free_port()}/v2/models/nav", Kserve(slow(0, steady(0.5))).url]
    done = site.leash("server", site.server_config("pod", urls), "--check")
    dead, well = done.stdout.split("gpu      ")[1:]
    assert done.returncode == 2
    assert f"1 of 2 GPUs failed, as is told above: {urls[0]}" in done.stderr
    assert dead.startswith(f"{urls[0]}\nfailed") and well.startswith(f"{urls[1]}\ninput")
