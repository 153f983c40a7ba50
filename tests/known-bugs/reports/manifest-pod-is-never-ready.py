#!/usr/bin/python3
"""The pod of packaging/container, with the example policy as its model. A kubelet dials a probe's
port at the pod's own address, from outside. That must succeed while the pod drives robots."""
import socket
import sys

import yaml

from rig import LEASH, ROOT, isolate, need, other_computer, wait_for
from script import CONTROL, finish, start_site

isolate()
site = start_site()
pod = other_computer(site)
manifest = next(one
                for one in yaml.safe_load_all((ROOT / "packaging/container/pool.yaml").read_text())
                if one["kind"] == "Deployment")
probe = manifest["spec"]["template"]["spec"]["containers"][0].get("readinessProbe", {})
dialled = probe.get("tcpSocket") or probe.get("httpGet")
if not dialled:
    finish(False, "the model's probe does not come from outside the pod")
policy = (ROOT / "examples/policy.py").read_text()
site.write("policy.py", policy.replace("leash.serve(infer,", 'leash.serve(infer, host="0.0.0.0",')
           if CONTROL else policy)
site.spawn("model", *pod, sys.executable, "-B", "policy.py")
need(wait_for(lambda: "ws://" in site.said("model"), 20), site.said("model"))
config = site.server_config("pool", f"ws://127.0.0.1:{dialled['port']}")
need(site.spawn("check", *pod, LEASH, "server", config, "--check").wait() == 0, site.said("check"))
passed = sum(socket.socket().connect_ex(("10.200.0.2", dialled["port"])) == 0 for _ in range(5))
finish(passed < 5, f"the model answers its server, and passes {passed} of 5 readiness probes")
