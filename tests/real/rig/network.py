"""Networks and mounts of a test's own, and a proxy that drops packets."""
import ctypes
import os
import select
import socket
import threading
from pathlib import Path

from .basics import need, run, wait_for

CLONE_NEWNS, CLONE_NEWUSER, CLONE_NEWNET = 0x20000, 0x10000000, 0x40000000
_FIRST_NETWORK = os.readlink("/proc/self/ns/net")


def isolate(network=True, mounts=False):
    """Moves this process into new namespaces. Call it before a site or a thread is started."""
    user, group = os.geteuid(), os.getegid()
    kinds = CLONE_NEWNET * network | CLONE_NEWNS * mounts | CLONE_NEWUSER * (user != 0)
    need(ctypes.CDLL(None).unshare(kinds) == 0, "this machine allows no new namespace")
    if user != 0:
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    if mounts:
        run("mount", "--make-rprivate", "/")
    if network:
        run("ip", "link", "set", "lo", "up")


def own_network():
    network = os.readlink("/proc/self/ns/net")
    need(network != _FIRST_NETWORK, "call isolate() first, so that this machine's is left alone")
    return network


def new_network(site, name):
    """Another network namespace: the process that holds it, and the prefix that runs a command
    there."""
    own = own_network()
    holder = site.spawn(name, "unshare", "-n", "sleep", "infinity")
    need(wait_for(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own, 5), "no namespace")
    return holder, ["nsenter", "-t", str(holder.pid), "-n"]


def other_computer(site, name="wifi", net="10.200.0"):
    """A second network namespace at NET.2, joined to this one at NET.1. Gives the prefix that runs
    a command there."""
    holder, there = new_network(site, name)
    run("ip", "link", "add", name, "type", "veth", "peer", "name", name, "netns", holder.pid)
    for prefix, address in ([], f"{net}.1/24"), (there, f"{net}.2/24"):
        run(*prefix, "ip", "address", "add", address, "dev", name)
        run(*prefix, "ip", "link", "set", name, "up")
    run(*there, "ip", "link", "set", "lo", "up")
    return there


def nft(rules):
    own_network()
    run("nft", "-f", "-", input=rules)


class Proxy:
    """Passes UDP to a port. `passes(toward_relay, datagram)` may drop some. New senders join
    `late` once it is a set."""

    def __init__(self, port):
        self.target, self.passes = ("127.0.0.1", port), lambda toward_relay, datagram: True
        self.late, self.deaf = None, False  # If `deaf`, the late senders get nothing back.
        self.front = socket.socket(type=socket.SOCK_DGRAM)
        self.front.bind(("127.0.0.1", 0))
        self.deliver = self.front.sendto  # What sends a datagram on to a node.
        self.port = self.front.getsockname()[1]
        threading.Thread(target=self.run, daemon=True).start()

    def run(self):
        backs, clients = {}, {}
        while True:
            for ready in select.select([self.front, *clients], [], [])[0]:
                try:
                    datagram, sender = ready.recvfrom(65536)
                    if ready is self.front:
                        if sender not in backs:
                            backs[sender] = socket.socket(type=socket.SOCK_DGRAM)
                            backs[sender].bind(("127.0.0.1", 0))
                            clients[backs[sender]] = sender
                            if self.late is not None:
                                self.late.add(sender)
                        if self.passes(True, datagram):
                            backs[sender].sendto(datagram, self.target)
                    elif self.passes(False, datagram) and not (
                        self.deaf and clients[ready] in self.late
                    ):
                        self.deliver(datagram, clients[ready])
                except OSError:
                    pass
