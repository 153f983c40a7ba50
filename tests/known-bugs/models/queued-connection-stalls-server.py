#!/usr/bin/python3
"""A stock openpi model (100 ms, no echo) stands behind a TCP proxy that lets one connection
through at a time and queues the next, as HAProxy's `maxconn 1` does. The server has slots = 1.
Does the robot drive?

--control: the proxy lets two through.
"""
import asyncio
import threading
import time

from rig import CONTROL, Openpi, Site, finish, free_port, now, steady


async def policy(inputs):
    await asyncio.sleep(0.1)
    return {"actions": steady(0.5)}


model, port = Openpi(policy), free_port()


async def pump(reader, writer):
    try:
        while data := await reader.read(65536):
            writer.write(data)
    except OSError:
        pass
    writer.close()


async def main():
    room = asyncio.Semaphore(2 if CONTROL else 1)

    async def forward(reader, writer):
        async with room:
            back = await asyncio.open_connection("127.0.0.1", model.port)
            await asyncio.gather(pump(reader, back[1]), pump(back[0], writer))

    await (await asyncio.start_server(forward, "127.0.0.1", port)).serve_forever()


time.sleep(1)
threading.Thread(target=lambda: asyncio.run(main()), daemon=True).start()
site = Site()
name = site.server(f"ws://127.0.0.1:{port}")
site.robot()
time.sleep(5)
start = now()
time.sleep(20)
print(site.said(name)[-600:], site.status()[:400])
finish(
    site.metres(start) > 4,
    (
        f"{site.metres(start):.2f} m in 20 s, of 10;"
        f" {len(site.robots[0].events('answer', start))} plans"
    ),
)
