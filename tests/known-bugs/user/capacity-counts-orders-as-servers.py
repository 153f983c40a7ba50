#!/usr/bin/python3
"""A scenario's orders must not add to its pool. The control has no orders."""
from script import CONTROL, finish
from sizing import SMALL_FLEET, capacity

ORDER = '[[orders]]\nat_s = 3\nfor_s = 0.1\nverb = "limit"\nto = 2\n'
answer, refusal = capacity(SMALL_FLEET + ORDER * (0 if CONTROL else 3))
if not answer:
    finish(CONTROL or "orders" not in refusal, refusal)
pool = answer["expiries"][1]["pools"][0]
finish(
    pool["servers"] != 2,
    f"the scenario has 2 servers; the answer is for {pool['servers']}, with a share of "
    f"{pool['fresh_share']:.2f}"
)
