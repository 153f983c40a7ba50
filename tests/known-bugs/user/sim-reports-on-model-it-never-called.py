#!/usr/bin/python3
"""`leash sim` must say that it did not call a scenario's model_url. The control asks `leash
capacity`, which does."""
from rig import free_port
from script import CONTROL, finish
from sizing import SMALL_FLEET, folder, leash

(folder / "fleet.toml").write_text(SMALL_FLEET + f'model_url = "ws://127.0.0.1:{free_port()}"\n')
done = leash("capacity", "fleet.toml") if CONTROL else leash("sim", "fleet.toml", "--out", "out")
said = (done.stdout + done.stderr).strip()
finish("model_url" not in said and "fake model" not in said,
       f"status {done.returncode}: {said.splitlines()[-1]}")
