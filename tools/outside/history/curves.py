"""A plan's rate of turning names its server or desk, its robot and its frame."""

CURVES, SLOT_S, UNIT = 54_400, 0.055, 1e-5
# The most robots and servers. A region's curves repeat after 187 s, which is longer than its
# history. An estate's repeat after 31 s, so a plan there may pass for an earlier or later one.
REGION, ESTATE = (8, 4), (16, 12)


def turn_of(fleet: tuple[int, int], server: int, robot: int, captured: float) -> float:
    """It changes sides, since a robot that circles tightly never makes a metre good."""
    robots, servers = fleet
    side, slot = divmod(int(captured / SLOT_S), CURVES // (robots * servers))
    turn = 0.05 + ((slot * servers + server) * robots + robot) * UNIT
    return -turn if side % 2 else turn
