"""Doctored cases in which one customer reaches another. For scenarios/hubs.toml, and tugs:1."""

import customers
from doctored import Cases, Run, add, put, where
from doctored_sites import rewrite


def borrow_motors(run: Run, robot: str, donor: str) -> None:
    """The robot's wheels did what the donor's did."""
    run.drop(where(run, "motors", robot=robot))
    run.tables["motors"] += [row | {"robot": robot} for row in where(run, "motors", robot=donor)]


HUB_CASES: Cases = [
    # The shop's hold stops the mall's robot, and the shop's lift frees the mall's held one.
    (customers.STOOD, lambda run: borrow_motors(run, "tugs:1", "trays:1")),
    (customers.DROVE, lambda run: borrow_motors(run, "tugs:0", "trays:1")),
    # The key of one customer, or the vendor's order for one, held another.
    (customers.STOOD, rewrite('verb = "hold", site = "shop"', 'verb = "hold", site = "cafe"')),
    (customers.STOOD, rewrite('target = "carts"', 'target = "trays"')),
    (customers.STOOD, rewrite('"hold", place = "b" }', '"hold", site = "shop", place = "b" }')),
    # The vendor's hold of all missed a customer, and a hold ended with a wiped hub's disk.
    (customers.DROVE, rewrite(', target = "carts"', "")),
    (customers.DROVE, rewrite("at_s = 6, for_s = 9", "at_s = 6, for_s = 12")),
    (customers.STRANGER, rewrite('"trays:0", site = "shop"', '"trays:0", site = "mall"')),
    # A customer's robot drove on the answer to another's frame.
    ("P5: the server gave no such answer",
     lambda run: put(run.of_plan("answers"), robot="trays:1")),
    (customers.MINORITY,
     lambda run: run.drop(where(run, "orders", giver="operator-1", relay="b-relays:0"))),
    (customers.UNCONFIRMED,
     lambda run: add(where(run, "orders", giver="operator-2"), "run_us", 3_000_000)),
]
