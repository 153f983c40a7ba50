"""proxy.py PORT RELAY_PORT WORD: passes on a relay's UDP.

Each line of input, "DELAY_S LOSS", sets what happens to the packets of nodes that have WORD in
their names.
"""
import heapq
import itertools
import os
import random
import selectors
import socket
import sys
import time


def bound(port, client):
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 21)
    udp.bind(("127.0.0.1", port))
    events.register(udp, selectors.EVENT_READ, client)
    return udp


events, backs, struck, queue, order = selectors.DefaultSelector(), {}, set(), [], itertools.count()
front, relay, delay, loss = bound(int(sys.argv[1]), None), ("127.0.0.1", int(sys.argv[2])), 0, 0
events.register(0, selectors.EVENT_READ)
while True:
    for key, _ in events.select(max(0, queue[0][0] - time.monotonic()) if queue else None):
        if key.fd == 0:
            delay, loss = map(float, os.read(0, 999).split()[-2:] or sys.exit())
            continue
        packet, sender = key.fileobj.recvfrom(2048)
        client = key.data or sender
        if client not in backs:
            backs[client] = bound(0, client)
        # A handshake names its node.
        if not key.data and packet[0] == 22 and sys.argv[3].encode() in packet:
            struck.add(client)
        if client in struck and random.random() < loss:
            continue
        way = (front, client) if key.data else (backs[client], relay)
        heapq.heappush(
            queue, (time.monotonic() + delay * (client in struck), next(order), packet, way)
        )
    while queue and queue[0][0] <= time.monotonic():
        _, _, packet, (udp, to) = heapq.heappop(queue)
        udp.sendto(packet, to)
