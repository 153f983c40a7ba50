"""proxy.py NAME:FRONT:BACK ...: passes on relays' UDP. Each input line replaces the rules, as
JSON: [[FROM_REGEX, TO_REGEX, {"loss":, "delay":, "jitter":, "dup":}], ...]. A node's name is
read from its handshake."""
import heapq
import itertools
import json
import os
import random
import re
import selectors
import socket
import sys
import time


def bound(port, data):
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21), udp.bind(("127.0.0.1", port))
    events.register(udp, selectors.EVENT_READ, data)
    return udp


events, backs, names, queue, order, rules, cache, text, fronts = (
    selectors.DefaultSelector(),
    {},
    {},
    [],
    itertools.count(),
    [],
    {},
    b"",
    {},
)
for name, front, back in (a.split(":") for a in sys.argv[1:]):
    fronts[name] = bound(int(front), (name, None)), ("127.0.0.1", int(back))
events.register(0, selectors.EVENT_READ)
while True:
    for key, _ in events.select(max(0, queue[0][0] - time.monotonic()) if queue else None):
        if key.fd == 0:
            *lines, text = (text + (os.read(0, 65536) or sys.exit())).split(b"\n")
            if lines:
                rules, cache = json.loads(lines[-1]), {}
            continue
        packet, sender = key.fileobj.recvfrom(2048)
        relay, client = key.data
        up, client = client is None, client or sender
        if (relay, client) not in backs:
            backs[relay, client] = bound(0, (relay, client))
        if up and packet[0] == 22 and (m := re.search(rb"(bot|gpu|relay)-\d+", packet)):
            names[client] = m[0].decode()
        pair = (names.get(client, "?"), relay) if up else (relay, names.get(client, "?"))
        if pair not in cache:
            cache[pair] = {
                k: v
                for a, b, how in rules
                if re.fullmatch(a, pair[0]) and re.fullmatch(b, pair[1])
                for k, v in how.items()
            }
        udp, to = (backs[relay, client], fronts[relay][1]) if up else (fronts[relay][0], client)
        if not (how := cache[pair]):
            udp.sendto(packet, to)
        elif random.random() >= how.get("loss", 0):
            for _ in range(1 + (random.random() < how.get("dup", 0))):
                heapq.heappush(
                    queue,
                    (
                        time.monotonic()
                        + how.get("delay", 0)
                        + random.random() * how.get("jitter", 0),
                        next(order),
                        packet,
                        udp,
                        to,
                    ),
                )
    while queue and queue[0][0] <= time.monotonic():
        _, _, packet, udp, to = heapq.heappop(queue)
        udp.sendto(packet, to)
