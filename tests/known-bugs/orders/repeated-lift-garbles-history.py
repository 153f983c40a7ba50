#!/usr/bin/python3
"""A lift that is repeated for a missed site leaves one entry in the history, with the order's
giver."""
import json
import time

from common import Region
from script import CONTROL, finish

region = Region("leeds", "york")
order = region.give("hold", "--all", "--why", "recall")
region.cut("york", not CONTROL)
region.give("lift", order, "--timeout", 1, exits=(0, 5))
region.lines["york"].passes = lambda *_: time.sleep(0.005) or True  # York is the further away.
region.give("lift", order)
entries = json.loads(region.order("list", "--history", "--json").stdout)
bare = [entry for entry in entries if "by" not in entry]
finish(
    bare or len(entries) != 1,
    f"one order has {len(entries)} entries, of which {len(bare)} lack its verb, giver and reason")
