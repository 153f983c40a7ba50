"""The Kubernetes manifest's server, as a plain process in namespaces of its own."""
import os
import signal
import socket
import sys
from functools import partial
from pathlib import Path

import yaml

from rig import LEASH, ROOT, get, isolate, run, wait_for


def test_a_pod_lives_with_no_model_or_relay_and_takes_a_renewed_secret(make_site):
    isolate(mounts=True)
    run("mount", "-t", "tmpfs", "tmpfs", "/run")
    config, deployment = yaml.safe_load_all((ROOT / "packaging/container/pool.yaml").read_text())
    pod = deployment["spec"]["template"]["spec"]
    *models, leash = pod["containers"]
    mounts = {mount["name"]: Path(mount["mountPath"]) for mount in leash["volumeMounts"]}
    for folder in mounts.values():
        folder.mkdir(parents=True)
    (mounts["config"] / "server.toml").write_text(config["data"]["server.toml"])
    site = make_site()
    (site.folder / "region").mkdir()
    run("cp", "-p", "keyring.toml", "region/leeds.toml", cwd=site.folder)

    def mount_secret(version, relay):
        """As the kubelet does, by swapping a link to a folder."""
        folder = mounts["key"] / version
        folder.mkdir()
        site.leash("keys", "site", "region/leeds.toml", "--planned-slots", 1, "--relay", relay)
        site.leash("keys", "issue", "region", "pool", "--role", "pool", "--out", folder)
        (folder / "pool.key").chmod(pod["volumes"][1]["secret"]["defaultMode"])
        (mounts["key"] / "..new").symlink_to(version)
        (mounts["key"] / "..new").replace(mounts["key"] / "..data")

    mount_secret("..1", "127.0.0.1:1")
    (mounts["key"] / "pool.key").symlink_to("..data/pool.key")
    server = site.spawn("pod", LEASH, *leash["args"],
                        env={one["name"]: one["value"] for one in leash["env"]})
    probe = leash["livenessProbe"]["httpGet"]
    http = f"127.0.0.1:{probe['port']}"
    assert wait_for(lambda: get(http, probe["path"])[0] == 200, 30), site.said("pod")
    assert get(http, "/readyz")[0] != 200

    for model in models:
        probe = model["startupProbe"]["httpGet"]
        assert model["livenessProbe"]["httpGet"] == probe
        ask = partial(get, f"127.0.0.1:{probe['port']}", probe["path"])
        assert ask()[0] == 503
        site.spawn(model["name"], LEASH, "fake-model", "openpi", "--port", model["env"][0]["value"])
        assert wait_for(lambda: ask()[0] == 200, 30)
    assert wait_for(lambda: site.said("pod").count("the model is ready") == len(models), 30)
    mount_secret("..2", site.addresses[0])
    assert wait_for(lambda: get(http, "/readyz")[0] == 200, 30), site.said("pod")
    assert f"server pool:{socket.gethostname()} started" in site.said("pod")
    server.terminate()
    assert server.wait(30) == 0


def test_a_served_model_ends_at_sigterm_as_a_containers_first_process(make_site):
    isolate()
    site = make_site(relays=0)
    holder = site.spawn("model", "unshare", "--pid", "--kill-child", sys.executable, "-B",
                        ROOT / "examples/policy.py")
    assert wait_for(lambda: "ws://" in site.said("model"), 30), site.said("model")
    os.kill(int(Path(f"/proc/{holder.pid}/task/{holder.pid}/children").read_text()), signal.SIGTERM)
    assert wait_for(lambda: holder.poll() is not None, 10)
