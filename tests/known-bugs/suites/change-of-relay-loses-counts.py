#!/usr/bin/python3
"""A version's metres must be all that its robots drove, across changes of relay."""
from suite import show

show("ops/cluster", "Cluster.DISABLED_AChangeOfRelayLoses*")
