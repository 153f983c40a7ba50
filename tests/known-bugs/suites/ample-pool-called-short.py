#!/usr/bin/python3
"""After a slow spell of the model, status must not call a pool of four slots a robot short."""
from suite import show

show("ops/cluster", "Cluster.DISABLED_AnAmplePoolIsNotCalledShort*")
