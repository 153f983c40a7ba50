"""Starts real relays, servers, robots and archives on this machine. See ../README.md."""
from .basics import BUILD, LEASH, ROOT, NoVerdict, free_port, get, metrics, need, now, run, wait_for
from .models import NUMBERED, SMALL, SMALL_WAYPOINTS, Groot, Kserve, Openpi, slow, steady
from .network import Proxy, isolate, nft, other_computer
from .robot import FRAME, Robot
from .site import Site

__all__ = [
    "BUILD", "FRAME", "LEASH", "NUMBERED", "ROOT", "SMALL", "Groot", "Kserve", "NoVerdict",
    "Openpi", "Proxy", "Robot", "Site", "free_port", "get", "isolate", "metrics", "need", "nft",
    "now", "other_computer", "run", "slow", "steady", "wait_for", "SMALL_WAYPOINTS",
]
