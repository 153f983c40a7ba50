"""leash.serve, in a process of its own."""
import asyncio
import random
import shutil
import signal
import socket
import sys
import time

import msgpack
import numpy as np
import pytest
import websockets

from rig import NUMBERED, ROOT, SMALL, free_port, get, metrics, run, wait_for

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
    process = site.spawn(folder.name, sys.executable, "-B", folder / "model.py",
                         env={"PYTHONPATH": ""} if alone else {})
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
            assert next_miss <= miss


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


def test_the_server_offers_the_width_that_the_model_states(site):
    model = serve(site, """
def infer(inputs):
    time.sleep(0.05)
    return steady(0.5)
leash.serve(infer, version="a", port=PORT, width=3)""")
    server = site.server(model.url, SMALL + NUMBERED, slots=8)
    site.robot().drives()
    for _ in range(5):
        slots, = (n for name, n in metrics(server.http).items() if "server_slots" in name)
        assert slots == 3
        time.sleep(0.2)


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
    upgrade = b"GET / HTTP/1.1\r\nSec-WebSocket-Key: a\r\n"

    def reply_to(data):
        with socket.create_connection(("127.0.0.1", int(address.split(":")[1])), 20) as connection:
            connection.sendall(data)
            try:
                connection.shutdown(socket.SHUT_WR)
                return connection.makefile("rb").read()
            except OSError as error:  # It may close with bytes unread.
                assert not isinstance(error, TimeoutError)

    assert get(address, "/healthz")[0] == 200 and get(address, "/")[0] == 426
    assert b" 403 " in reply_to(upgrade + b"Origin: null\r\n\r\n")
    assert reply_to(upgrade + b"\r\n\x82\xff" + b"\xff" * 8).endswith(b"\x88\x02\x03\xf1")
    assert reply_to(upgrade + b"\r\n\x82\x00").endswith(b"\x88\x02\x03\xea")
    draw = random.Random(1)
    for _ in range(500):
        frames = (bytes([draw.choice([0, 2, 0x80, 0x82, 0x88, 0x89, draw.randrange(256)]),
                         0x80 | draw.choice([size, size, 126, 127])]) + draw.randbytes(4 + size)
                  for size in draw.choices(range(20), k=4))
        reply_to(upgrade + b"\r\n" + b"".join(frames))
    assert ask(model.url, {"x": 1})[0]["x"] == 1
    assert "Exception occurred during processing" not in site.said(model.name)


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
