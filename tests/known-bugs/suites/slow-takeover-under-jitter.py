#!/usr/bin/python3
"""With 80 ms of jitter on the radio, a takeover must leave no robot without a lease for 0.6 s."""
from suite import show

show("cells", "Cells.DISABLED_ATakeoverOnAJittery*")
