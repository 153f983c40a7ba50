#!/usr/bin/python3
"""Three or four servers on one GPU must drive a fleet 70% as far as one server does."""
from suite import show

show("relay", "SharedGpu.DISABLED_ThatIsNotQuiteJammedDoesSoToo")
