#!/usr/bin/python3
"""Loss must not raise the load on a link to a relay that echoes as 0.3.0 does."""
from suite import show

show("paths", "Paths.DISABLED_LossDoesNotRaise*")
