#!/usr/bin/python3
"""Leeds is held with --site leeds. One of its relays is moved to York: it gets York's keyring and
relays, and restarts. York's robot must go on driving, or the relay must refuse to start. The
control also empties the relay's folder of orders."""
import json
import shutil
import time

from regions import Region, metres_in, model
from rig import free_port
from script import CONTROL, finish

region = Region("york")
leeds, york = region.add("leeds", relays=3), region["york"]
york.server(model().url)
robot = york.robot().drives()
region.keys("issue", "region", "desk", "--role", "operator")
hold = json.loads(region.order("hold", "--site", "leeds", "--why", "closed", "--json").stdout)["id"]
time.sleep(1)
leeds.relays[2].terminate()
leeds.relays[2].wait()
shutil.copy(york.folder / "keyring.toml", leeds.folder / "keyring.toml")
if CONTROL:
    (leeds.folder / "relay-2.orders").unlink()
address = f"127.0.0.1:{free_port()}"
leeds.write("relay-2.toml", f'name = "relay-2"\nkeyring = "keyring.toml"\naddress = "{address}"\n'
                            f'listen = "{address}"\nrelays = {json.dumps(york.addresses)}')
leeds.start_relay(2)
time.sleep(4)
metres = metres_in(3, robot)
lift = region.order("lift", hold)
time.sleep(1)
finish(metres == 0, f"York's robot drove {metres:.1f} m in 3 s under Leeds's hold, and "
                    f"{metres_in(3, robot):.1f} m after a lift that exited with {lift.returncode}")
