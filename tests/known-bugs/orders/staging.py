"""Sites whose relays start only once their configs and keyring are ready."""
import json
import re
import time

from rig import isolate, now, run
from rig.orders import kill
from script import start_site


def idle_site(relays, **how):
    site = start_site(relays=relays, **how)
    kill(*site.relays)
    for file in site.folder.glob("*.orders"):
        file.unlink()
    return site


def named_site(relays):
    """In namespaces of its own, where the site's file `hosts` stands in for DNS. Relay i is at
    127.0.1.(i + 1), and all have the port `site.port`."""
    isolate(mounts=True)
    site = idle_site(relays)
    run("mount", "--bind", site.write("hosts", ""), "/etc/hosts")
    site.port = site.addresses[0].split(":")[1]
    site.addresses = site.dialled = [f"127.0.1.{i + 1}:{site.port}" for i in range(relays)]
    for i, at in enumerate(site.addresses):
        configure(site, i, address=at, listen=at, http=at, relays=site.addresses)
    return site


def configure(site, i, **keys):
    """None takes a key out."""
    text = (site.folder / f"relay-{i}.toml").read_text()
    for key, value in keys.items():
        text = re.sub(f"(?m)^{key} = .*\n", "", text)
        text += "" if value is None else f"{key} = {json.dumps(value)}\n"
    site.write(f"relay-{i}.toml", text)


def start_all(site):
    for i in range(len(site.relays)):
        site.start_relay(i)


def stop(site, i):
    site.relays[i].terminate()
    site.relays[i].wait()


def watch(robot, seconds):
    start = now()
    time.sleep(seconds)
    return round(robot.metres(start), 2)
