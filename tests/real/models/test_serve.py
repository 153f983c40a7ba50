"""leash.serve, in a process of its own."""
import asyncio
import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import socket
import sys
import threading
import time

import msgpack
import numpy as np
import pytest
import websockets

from rig import NUMBERED, ROOT, SMALL, free_port, get, metrics, run, wait_for
from rig.verdicts import promise

# Another Python tries another release of websockets.
PYTHON = os.environ.get("MODEL_PYTHON", sys.executable)
PRELUDE = """
import signal, threading, time
import numpy as np
import leash
def steady(v, w=0): return np.tile(np.float32([v, w]), (20, 1))
"""


def serve(site, code, alone=True):
    """Runs `code`, which serves on PORT. If `alone`, its leash is only a copy of the one file."""
    port = free_port()
    folder = site.folder / f"model-{port}"
    folder.mkdir()
    if alone:
        shutil.copy(ROOT / "src/python/leash/serving.py", folder / "leash.py")
    (folder / "model.py").write_text(f"{PRELUDE}PORT = {port}\n{code}")
    process = site.spawn(folder.name, PYTHON if alone else sys.executable, "-B",
                         folder / "model.py", env={"PYTHONPATH": ""} if alone else {})
    assert wait_for(lambda: f":{port}\n" in site.said(folder.name), 20), site.said(folder.name)
    process.url = site.said(folder.name).split()[0]
    return process


def array(item):
    if b"__ndarray__" not in item:
        return item
    return np.frombuffer(item[b"data"], item[b"dtype"]).reshape(item[b"shape"])


def ask(url, *requests):
    """Sends each request at once, on a connection of its own."""
    async def one(request):
        async with websockets.connect(url) as connection:
            await connection.recv()
            await connection.send(request if isinstance(request, bytes) else msgpack.packb(request))
            return msgpack.unpackb(await connection.recv(), object_hook=array)

    async def every():
        return await asyncio.wait_for(asyncio.gather(*map(one, requests)), 30)
    return asyncio.run(every())


@pytest.mark.parametrize("alone", [True, False])
@pytest.mark.parametrize("batched", [True, False])
def test_the_check_passes_whether_or_not_the_server_sends_batches(site, batched, alone):
    model = serve(site, f"""
plan = np.zeros((20, 2), np.float32)
def one(state, prompt):
    assert isinstance(prompt, str)
    plan[:] = np.sin(state.sum()), 0  # One buffer for every answer.
    return plan
def infer(inputs):
    assert inputs["images"]["front"].ndim == {3 + batched}
    if not {batched}:
        return {{"actions": one(inputs["observation/state"], inputs["prompt"]), "done": False}}
    return [one(*row).copy() for row in zip(inputs["observation/state"], inputs["prompt"])]
leash.serve(infer, version="nav-2", port=PORT, batched={batched})""", alone)
    for most, expected in (1, '"nav-2", reported'), (5, "own answer, in calls of 2 to 5"):
        config = site.server_config("gpu", model.url,
                                    f'max_batch = {most}\nimage.name = ["images", "front"]')
        done = site.leash("server", config, "--check")
        assert done.returncode == 0 and expected in done.stdout, done.stdout + done.stderr


def test_the_check_times_batches_for_capacity(site):
    model = serve(site, """
def infer(inputs):
    time.sleep(0.02)
    return steady(np.sin(inputs["observation/state"].sum()))
leash.serve(infer, version="nav-2", port=PORT)""")
    said = site.leash("server", site.server_config("gpu", model.url, "max_batch = 3"), "--check")
    curve = re.search(r"^curve +(1=(.+),2=(.+),3=(\S+))", said.stdout, re.MULTILINE)
    assert all(float(curve[rows + 1]) >= 20 * rows for rows in (1, 2, 3))
    fleet = site.write("f.toml", "duration_s = 5\nrobots = [{count = 4}]\nservers = [{count = 1}]")
    assert site.leash("capacity", fleet, "--curve", curve[1]).returncode == 0


def test_every_tick_is_logged_with_the_weights_that_drove_it(site):
    model = serve(site, """
weights = [0.3]
def infer(inputs):
    first = weights[0]
    time.sleep(0.04)
    return steady(0.4, (first + weights[0]) / 2)
model = leash.ServedModel(infer, version="left", width=2)
def reload():
    while True:
        for version, turn in ("right", -0.3), ("left", 0.3):
            time.sleep(0.7)
            with model.loading(version):
                weights[0] = 0
                time.sleep(0.03)
                weights[0] = turn
threading.Thread(target=reload, daemon=True).start()
model.serve(port=PORT)""")
    site.server(model.url, slots=2)
    robot = site.robot().drives(3, 45)
    assert robot.exit() == 0
    rows = robot.logged()
    assert {row["model_version"] for row in rows} == {"left", "right"}
    for row, after in zip(rows, rows[1:]):
        if row["frame"] == after["frame"] and int(after["tick"]) == int(row["tick"]) + 1:
            goal = 0.3 if row["model_version"] == "left" else -0.3
            miss, next_miss = (abs(float(each["w"]) - goal) for each in (row, after))
            assert next_miss < miss or next_miss < 1e-3


def test_a_load_has_a_new_id_and_a_failed_one_answers_nothing(site):
    model = serve(site, """
def infer(inputs):
    if "load" in inputs:
        with model.loading("b"):
            assert inputs["load"], "half the weights"
    return steady(0.5)
model = leash.ServedModel(infer, version="a", width=2)
model.serve(port=PORT)""")
    first, again = ask(model.url, {"request_id": "1"}, {"request_id": "2"})
    assert (first["request_id"], again["request_id"]) == ("1", "2")
    assert first["model_version"] == "a" and first["load_id"] == again["load_id"]
    for reply in ask(model.url, {"load": True}, {"load": True}):
        assert "loaded during this call" in reply["error"]
    second, = ask(model.url, {})
    assert second["model_version"] == "b" and second["load_id"] != first["load_id"]
    assert "half the weights" in ask(model.url, {"load": False})[0]["error"]
    assert "load them again" in ask(model.url, {})[0]["error"]


def test_a_load_that_interrupts_another_names_no_mixture(site):
    """A second signal comes while the first one's handler has copied half of its weights."""
    model = serve(site, """
weights, files = [0, 0], iter([1, 2, 3])
model = leash.ServedModel(lambda _: steady(*weights), version="0")
def reload(*_):
    file = next(files)
    with model.loading(str(file)):
        weights[0] = file
        if file == 1:
            signal.raise_signal(signal.SIGHUP)
        weights[1] = file
    print("loaded", file, flush=True)
signal.signal(signal.SIGHUP, reload)
model.serve(port=PORT)""")
    for file in 1, 3:
        model.send_signal(signal.SIGHUP)
        assert wait_for(lambda: f"loaded {file}" in site.said(model.name), 20)
        reply, = ask(model.url, {})
        assert file == 3 or "load them again" in reply.get("error", "")
    assert reply["model_version"] == "3" and reply["actions"][0].tolist() == [3, 3]


def test_a_load_that_fails_around_another_answers_nothing(site):
    model = serve(site, """
import contextlib
model = leash.ServedModel(lambda _: steady(1), version="a")
with contextlib.suppress(OSError), model.loading("b"):
    with model.loading("a"):
        pass
    raise OSError
model.serve(port=PORT)""")
    assert "load them again" in ask(model.url, {})[0]["error"]


def test_a_cancellation_inside_the_policy_costs_only_its_own_call(site):
    model = serve(site, """
import asyncio
def infer(inputs):
    if inputs:
        raise asyncio.CancelledError
    return steady(0.5)
leash.serve(infer, version="a", port=PORT)""")
    assert "CancelledError" in ask(model.url, {"cancel": True})[0]["error"]
    assert ask(model.url, {})[0]["actions"].shape == (20, 2)


def test_loads_from_signals_and_threads_neither_hang_nor_misname_a_reply(site):
    model = serve(site, """
import itertools, sys
sys.setswitchinterval(1e-5)
weights, files = [0, 0], itertools.count(1)
model = leash.ServedModel(lambda _: steady(*weights), version="0")
def reload():
    file = next(files)
    with model.loading(str(file)):
        weights[0] = file
        weights[1] = file
def on_signal(*_):
    reload()
    signal.setitimer(signal.ITIMER_REAL, 3e-4)
def keep_loading():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    while True:
        reload()
        time.sleep(2e-3)
signal.signal(signal.SIGALRM, on_signal)
threading.Thread(target=keep_loading, daemon=True).start()
on_signal()
model.serve(port=PORT)""")

    async def talk():
        versions, end = set(), time.monotonic() + 8
        async with websockets.connect(model.url) as connection:
            await connection.recv()
            while time.monotonic() < end or len(versions) < 10:
                await connection.send(msgpack.packb({}))
                reply = msgpack.unpackb(await asyncio.wait_for(connection.recv(), 20),
                                        object_hook=array)
                if "error" not in reply:
                    assert (reply["actions"] == int(reply["model_version"])).all()
                    versions.add(reply["model_version"])

    asyncio.run(asyncio.wait_for(talk(), 50))


def test_a_row_that_alone_says_done_is_heard_in_any_place(site):
    model = serve(site, """
def infer(inputs):
    return {"actions": steady(0.5), **({"done": np.True_} if inputs["prompt"] else {})}
leash.serve(infer, version="a", port=PORT)""")
    for prompts in ["", "there"], ["there", ""]:
        reply, = ask(model.url, {"request_id": ["1", "2"], "prompt": prompts})
        assert repr(reply.get("done")) == repr([bool(prompt) for prompt in prompts])


@pytest.mark.parametrize("there", [
    '{"actions": steady(0), "done": True}', '{"actions": np.zeros((0, 2)), "done": np.ones(1)}',
    '{"actions": [], "done": True}'])
def test_rows_that_have_arrived_share_a_batch_with_others(site, there):
    model = serve(site, f"""
def infer(inputs):
    x = inputs["observation/state"][0]
    return {there} if x > 0.2 else steady(0.4 - x)
leash.serve(infer, version="a", port=PORT)""")
    keys = SMALL + "max_batch = 6"
    done = site.leash("server", site.server_config("gpu", model.url, keys), "--check")
    assert "own answer, in calls of 2 to 6" in done.stdout, done.stdout + done.stderr
    site.server(model.url, keys)
    robot = site.robot()
    assert wait_for(lambda: robot.events("end"), 30) and robot.metres() > 0.15


@pytest.mark.parametrize("batched, keys, shape", [
    (True, "batch = true", "(1, 5)"), (False, "batch = true", "(1, 5)"),
    *((batched, 'max_batch = 3\necho.name = ""\ncannot_name = ["request"]', shape)
      for batched, shape in [(True, '(len(inputs["prompt"]), 5)'), (False, "(5,)")])])
def test_a_policy_gets_at_most_one_dimension_for_the_rows(site, batched, keys, shape):
    model = serve(site, f"""
def infer(inputs):
    assert set(inputs) == {{"observation/image", "observation/state", "prompt"}}
    assert isinstance(inputs["prompt"], list) == {batched}
    assert inputs["observation/state"].shape == {shape}
    return [steady(0.5)] * len(inputs["prompt"]) if {batched} else steady(0.5)
leash.serve(infer, version="a", port=PORT, batched={batched})""")
    done = site.leash("server", site.server_config("gpu", model.url, SMALL + keys), "--check")
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("version, speed", [("old", 1), ("new", 2)])
def test_the_function_of_a_failed_load_answers_under_no_other_version(site, version, speed):
    model = serve(site, f"""
import contextlib
model = leash.ServedModel(lambda _: steady(1), version="old")
with contextlib.suppress(OSError), model.loading("new", lambda _: steady(2)):
    raise OSError
with model.loading("{version}"):
    pass
model.serve(port=PORT)""")
    reply, = ask(model.url, {})
    assert (reply["model_version"], reply["actions"][0, 0]) == (version, speed)


def test_an_error_costs_only_its_own_call_and_an_interrupt_ends_it(site):
    model = serve(site, """
def infer(inputs):
    assert threading.current_thread() is threading.main_thread()
    return {"none": None, "odd": {"actions": object()}, "sound": steady(0.5)}[inputs["prompt"]]
signal.signal(signal.SIGINT, signal.default_int_handler)
leash.serve(infer, version="a", port=PORT)""")
    replies = ask(model.url, b"\xc1", *({"prompt": each} for each in ("x", "none", "odd", "sound")))
    for reply, words in zip(replies, ("FormatError", "KeyError", "returned None", "a object")):
        assert words in reply["error"]
    assert replies[-1]["actions"].shape == (20, 2)
    site.server(model.url, SMALL + 'instruction.warm_up = "sound"')
    site.robot(task="sound").drives()
    model.send_signal(signal.SIGINT)
    assert model.wait(20) == -signal.SIGINT


def balance(models):
    """Gives the URL of a balancer that hands connections to the models by turns."""
    port, turns = free_port(), itertools.count()

    async def pipe(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(data)

    async def talk(reader, writer):
        url = models[next(turns) % len(models)].url
        try:
            back, forth = await asyncio.open_connection("127.0.0.1", int(url.split(":")[2]))
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, forth), pipe(back, writer))

    async def main():
        await (await asyncio.start_server(talk, "127.0.0.1", port)).serve_forever()
    threading.Thread(target=asyncio.run, args=(main(),), daemon=True).start()
    return f"ws://127.0.0.1:{port}"


def slots(server):
    return sum(n for name, n in metrics(server.http).items() if "server_slots" in name)


SLOW = """
def infer(inputs):
    time.sleep(0.05)
    return steady(0.5)
leash.serve(infer, version="a", port=PORT, width=%d)"""


def test_the_server_offers_the_width_that_the_model_states(site):
    model = serve(site, SLOW % 3)
    server = site.server(model.url, SMALL + NUMBERED, slots=8)
    site.robot().drives()
    for _ in range(5):
        assert slots(server) == 3
        time.sleep(0.2)


def test_the_widths_of_replicas_add_up_and_follow_the_connections(site):
    models = [serve(site, SLOW % width) for width in (2, 3)]
    server = site.server(balance(models), slots=8)
    robot = site.robot().drives()
    assert wait_for(lambda: slots(server) == 5, 20)
    models.pop().kill()
    assert wait_for(lambda: slots(server) == 2, 20)
    models.append(serve(site, SLOW % 3))
    models.pop(0).kill()
    assert wait_for(lambda: slots(server) == 3, 20)
    robot.drives()


ECHO = 'leash.serve(lambda inputs: inputs, version="a", port=PORT)'


def test_messages_of_every_length_pass_whole_or_in_pieces(site):
    async def talk(url):
        async with websockets.connect(url, max_size=None) as connection:
            await connection.recv()
            for size in *range(140), *range(65470, 65540), 3_000_001:
                data = random.Random(size).randbytes(size)
                request = msgpack.packb({"data": data})
                for message in request, [request[:3], b"", request[3:]]:
                    await connection.send(message)
                    assert msgpack.unpackb(await connection.recv())["data"] == data
            await (await connection.ping(b"there?"))
        assert connection.close_code == 1000

    asyncio.run(asyncio.wait_for(talk(serve(site, ECHO).url), 50))


def test_bad_bytes_end_only_their_own_connection(site):
    model = serve(site, ECHO)
    address = model.url.removeprefix("ws://")
    upgrade = (b"GET / HTTP/1.1\r\nHost: model\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
               b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: " + b"A" * 22 + b"==\r\n")

    def replies(*exchanges):
        with socket.create_connection(("127.0.0.1", int(address.split(":")[1])), 20) as connection:
            for request, words in exchanges:
                connection.sendall(request)
                reply = b""
                while not re.search(words, reply, re.S):
                    reply += (more := connection.recv(4096))
                    assert more, reply

    assert get(address, "/healthz")[0] == 200 and get(address, "/")[0] == 426
    replies((upgrade + b"Origin: null\r\n\r\n", b" 403 "))
    # A close frame's code says that one message is too large, and that the other has no mask.
    for frame, code in (b"\x82\xff" + b"\x7f" * 8, b"\x03\xf1"), (b"\x82\x00", b"\x03\xea"):
        replies((upgrade + b"\r\n", b"replica_id"), (frame, b"\x88." + code))
    assert ask(model.url, {"x": 1})[0]["x"] == 1


def test_it_serves_over_tls(site):
    run("openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-keyout", "tls.key", "-out",
        "tls.pem", "-subj", "/CN=model", "-addext", "subjectAltName=IP:127.0.0.1", cwd=site.folder)
    model = serve(site, """
import ssl
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain("tls.pem", "tls.key")
leash.serve(lambda _: steady(0.5), version="a", port=PORT, tls=tls)""")
    site.server(model.url, 'ca_file = "tls.pem"')
    site.robot().drives()


@pytest.mark.parametrize("name", ["", "ignored", "seed"])
def test_a_sampling_policy_is_proved_only_with_a_seed_for_each_row(site, name):
    seeded = name == "seed"
    model = serve(site, """
def infer(inputs):
    seeds = inputs.get("seed", np.random.randint(2 ** 31, size=(len(inputs["prompt"]), 1)))
    return 0.4 + 0.1 * leash.noise(seeds, (20, 2))
leash.serve(infer, version="flow", port=PORT, batched=True)""")
    keys = SMALL + "max_batch = 5\n" + (name and f'seed.name = "{name}"')
    done = site.leash("server", site.server_config("gpu", model.url, keys), "--check")
    assert ("each row got its own answer" in done.stdout) == seeded, done.stdout + done.stderr
    assert seeded or "model.seed.name" in done.stdout + done.stderr


def test_batches_keep_their_known_row_and_a_reload_that_reverses_them_drives_nobody_wrong(site):
    """Odd robots turn left, and even ones right. A replayed frame has the seed that it had."""
    model = serve(site, """
seen, batches, order = set(), [], [1]
def infer(inputs):
    time.sleep(0.06)
    seeds = inputs["seed"][:, 0].tolist()
    if len(set(seeds) - seen) > 1:
        batches.append(seeds)
        print("watched" if seeds[-1] in seen else "no known row", flush=True)
    seen.update(seeds)
    speeds = 0.4 + 0.1 * np.tanh(leash.noise(inputs["seed"], ()))
    return [steady(speed, 0.5 if state[5] % 2 else -0.5)
            for speed, state in zip(speeds, inputs["observation/state"])][::order[0]]
model = leash.ServedModel(infer, version="flow", batched=True)
def reload():
    while len(batches) < 60:
        time.sleep(0.05)
    with model.loading("flow"):
        order[0] = -1
threading.Thread(target=reload, daemon=True).start()
model.serve(port=PORT)""")
    server = site.server(model.url, SMALL + 'max_batch = 6\nseed.name = "seed"\n' + NUMBERED)
    robots = [site.robot() for _ in range(8)]
    assert wait_for(lambda: "another row's" in site.said(server.name), 90), site.said(server.name)
    robots[0].drives(0.2, 60)
    assert "no known row" not in site.said(model.name)
    with promise():
        assert not [tick for robot in robots for tick in robot.ticks()
                    if tick[2] * (1 if robot.number % 2 else -1) < 0]


def test_a_robot_with_no_other_server_does_not_wait_for_sizes_to_be_proved(site):
    """Until a robot's frame has come, each call takes 0.2 s, so all sizes would take about 20 s."""
    model = serve(site, """
real = False
def infer(inputs):
    global real
    real = real or "to the dock" in inputs["prompt"]
    rows = len(inputs["prompt"])
    if not real:
        print(f"{rows} made-up rows", flush=True)
        time.sleep(0.2)
    return [steady(0.5)] * rows
leash.serve(infer, version="flow", port=PORT, batched=True)""")
    robot = site.robot("to the dock")
    server = site.server(model.url, SMALL + "max_batch = 64")
    robot.drives(0.2, 60)
    assert "64 made-up rows" not in site.said(model.name)
    assert "before joining the pool" in site.said(server.name)
